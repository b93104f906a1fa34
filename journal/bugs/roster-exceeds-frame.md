# `status` fails while every worker of a large fleet reports an error

- **Found by:** a model-run tester of the limits, with `benchmarks/limits/status_of_failing_fleet.py`.
- **Symptom:** with 8,000 hosts of 8 workers that each report an error of 500 characters, `status` and `explain` exit with "no origin answered: frame_size=39795156 exceeds the limit of 33554432".
  Both work with 6,000 such hosts, and with 10,000 without the error. The hosts were light; by the source, a server that fails on a version gives such an error.
- **Cause:** `ReadRoster` returns every report in one uncompressed control frame, which has the error once for each worker.
- **Fix:** if a roster's errors exceed 12 MiB, the planner cuts the middle of each, to one length. Equal errors stay equal, and every failing worker is still listed. Paging or compression would have changed the protocol.
- **Cost:** with 64,000 failing workers, an error has 196 bytes. The worker's own `/health` and log have all of it.
- **Test:** `test_roster_fits_in_a_frame_while_64000_workers_report_an_error`.
