# A busy gateway or `Client` loses healthy links, and stays on hung hosts

- **Found by** a model-run tester of [the limits on requests](../limits-requests.md).
- **Symptom.** A `Client` with 50,000 streams lost its links to all three healthy workers after about a minute, and every request had to resume. So did some of 30 streams whose caller computed for 0.3 s per loop iteration; with 0.05 s none did. The outputs were right. By the manual, a request that cannot move would end with `not_resumable`; that was not run.
  A gateway with 15,000 streams left a hung host after 17 s instead of 2 s, and logged "no answer for 2 s". In another run it took 2 s. In the `Client` with 30 streams, a hung host cost 16 s.
- **Cause.** `WorkerLink.check_liveness` adds 0.25 s per check to its timers, and a check takes at least five loop iterations. The keepalive is due after 60 checks, but the worker closes a link that has received nothing for 60 s by its clock. So iterations of about 0.2 s lose every link that gets no new request. The silence of a worker is counted in the same way.
- **Fix.** Pings follow the clock, because an early one does no harm: the keepalive, and the first ping of a silence. No link was lost in the rerun.
  The wait for the answer is still counted in checks. A plain asyncio loop reads 256 KiB per iteration, so a timeout by the clock would take a large frame or a backlog for silence. A hung host now costs five checks instead of eight.
- **Test.** `test_busy_loop_pings_a_worker_before_that_closes_the_link`, `test_busy_loop_pings_a_silent_worker_in_its_first_check_and_awaits_the_answer`, and `request_busy_loop_loses_links.py` in `benchmarks/limits/`. `request_busy_loop_waits_for_hung_host.py` still fails, with 24 s against its limit of 20 s, and `test_busy_loop_leaves_a_hung_worker_within_three_times_its_timeout` is its expected failure.
  A timeout by the clock needs a count of the bytes that the link has received, which aiohttp does not expose.
