# Reloads that failed slowly were repeated without end

- **Found by:** a model-run tester of the core.
- **Symptom:** a request for a damaged version had no answer after 100 s, with a resume timeout of 30 s and downloads of 3 s.
- **Cause:** a host reported its failure for 5 s, so three hosts never did at once. Each new attempt counted as progress.
- **Fix:** the report lasts longer by three times the attempt's duration. The request gets 410 after one attempt on each of three hosts.
- **Cost:** that host retries a repaired version as much later. Outages keep the 5 s.
- **Test:** `test_slow_failure_is_reported_until_two_more_hosts_can_have_failed`.
