# A gateway exited at its descriptor limit

- **Found by:** a model-run tester, with `limit_gateway_exits_at_descriptor_limit.py`.
- **Symptom:** 6,000 streams at a limit of 4,096 ended the gateway, and every stream with it.
- **Cause:** connections took every descriptor, and nothing caught the supervisor's failure to open `/proc/meminfo`.
- **Fix:** connections leave [a reserve](origin-without-descriptor-reserve.md). In it, a gateway or worker answers `/health` and `/metrics`, refuses the rest with `overloaded`, and closes the connection. The supervisor starts no process if it cannot read the memory. The script then had 4,020 complete streams and 1,980 refusals.
- **Cost:** a limit of 4,096 holds about 3,550 connections.
- **Test:** `test_full_gateway_refuses_requests_by_name_and_still_answers_metrics`, `test_gateway_without_a_free_descriptor_keeps_its_process_count`.
