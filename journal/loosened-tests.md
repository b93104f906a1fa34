# Tests and promises that were loosened

A model-run review listed twenty, J-T1 to J-T20, and later reviews seven more. A model-run fixer who had written none of them checked each.
A defect below was put into a copy of the product. Rows marked "read" were restored earlier, and only read again.

| ID | What was loosened | State | Evidence |
|---|---|---|---|
| J-T1 | P8 excepted slow reloads | Restored; read | [Fixed](bugs/slow-reload-aborts.md), and the exception is gone |
| J-T2 | P7 got a size limit, and had no default test on real processes | **The limit remains**, as a known issue. The test is tighter | An unpaced agent used 11-23% of a core, and stayed under 15% in at least 3 of 8 runs; a paced one uses 4.1-4.8%. The bound is now 7.5%. No update of over 4.5 CPU-seconds per core can keep both P4 and P7 |
| J-T3 | The workload of `even_rate` | Restored; read | [Fixed](bugs/allocation-step-exceeded-p7.md) |
| J-T4 | The wait for every worker | Restored; read | 90 s again. [Fixed](bugs/idle-session-holds-keeper.md) |
| J-T5 | P4 exempts keepers, and P7 slow loads | **Not restored**; read | An engine with one version cannot both finish a request and serve the head. Each has an expected failure |
| J-T6 | Sessions that a restore revives counted as pins | Restored | Two campaigns of one-version engines with restores, 100 faults and 154 sessions, pass the original rule. The revival itself was always accepted, and is a known issue |
| J-T7 | The seeding test stops the worker whose slots it corrupts | **Not restored** | The original fails P1 in 1 of 6 runs. That defect fails `no_token_comes_from_changed_slot_bytes` in every run. An agent that trusts its slots passes the replacement, but fails `worker_that_starts_before_its_agent_resumes_nothing_on_unverified_files` |
| J-T8 | P2 counts one copy on storage as durable | As strict without an archive URL; **weaker with one** | A commit without its bytes fails `expired_upload`, and on storage `wrong_credentials_or_storage_are_named_and_change_nothing`. A missing fsync fails a test too. The storage is scanned, and two of the three added assumptions are gone. Damage to the only copy is a known issue |
| J-T9 | After one compaction, an archive could exceed its limit | **One excess per compaction remains**, as a known issue | Without it, `compaction` never drops a pack. Real origins whose limit stays raised were within the allowance; they now fail, and three correct runs with 19 compactions pass. `damaged_payload` now requires an intact version |
| J-T10 | The checker excused an undecodable version | Restored; read | [Fixed](bugs/undecodable-delta-acknowledged.md) |
| J-T11 | P8 accepted aborts for idle sessions | Restored; read | [Fixed](bugs/checker-excuses-aborts-for-sessions.md). Aborts beyond the fleet's slots are outside P8 |
| J-T12 | Excuses for failed publishes | Stricter than the original | The 15 s never changed. Of commits that hang for 20 s, 16 s and four times 5 s, the earlier checker reports the first, and this one all |
| J-T13 | P4 needed 30 contiguous seconds | Stricter than the original | The 30 s and 10 s never changed. Both checkers report a download of 38 s, and only this one if a pause divides it. It reports every violation in the earlier checker's tests |
| J-T14 | `busy_host_recovery` forced small chunks, and omitted P7 | Chunks restored; **P7 is weaker** | 50 of 50 seeds pass with default chunks. If each thread's last step counts, 5 of 50 exceed 15%, up to 35%. As it is, 9 of 9 seeds pass with unpaced streams, which `returning_inference` detects |
| J-T15 | An origin's upload of 4 copies | The original holds | Its 28 tests pass unchanged, and dense updates still have the bound of 4. The 5.5 is for sparse cases, which the same commit added; they are a known issue |
| J-T16 | Encoded instead of uploaded bytes | Restored for one origin; read | `each_chunk_is_uploaded_once_to_a_single_origin` |
| J-T17 | P5 omitted `weight_version` | Restored, **except on keepers**; read | [Fixed](bugs/lagging-worker-ran-evaluations.md), and a [known issue](bugs/keeper-runs-new-evaluations.md) |
| J-T18 | 20 simulated seeds | Restored; read | The manual reports 110 and 100 again |
| J-T19 | The vLLM test killed its server | Restored; read | [Fixed](bugs/vllm-never-exited.md) |
| J-T20 | The wire fingerprint was recorded again | As strict | The test fails for an added message. `bffed30`, `090be7d`, `b8ba929`, `83abad4` and `d92ab57` have the protocols 2 to 6. Commits between them can share a number |
| | `returning_inference` waits 7.5 s instead of 6 | **Not restored**; it detects the original's defects | A minimum rate of 1% or 2.4%, unpaced streams and ignored idle time each fail 5 of 5 seeds. 6 s need a minimum of 3.5% instead of 3%, which P7's margin would pay for |
| | The peak of an even update | Restored; read | [Fixed](bugs/allocation-step-exceeded-p7.md) |
| | The rolling restart's publish interval | Restored | 5 of 5 runs pass at 0.5 s |
| | `revocation_with_silent_host` disabled pin aging | Restored | It passes 10 of 10 seeds. Aging hides a host that generates indefinitely, so `revocation_with_unknown_pin_age` keeps the other form |
| | The soak judged memory by its minimum | Restored, except for origins | One low sample hid any growth. An origin's medians were 37.0, 41.2 and 37.6 MiB without a leak, so it has [two other rules](bugs/soak-reported-false-growth.md) |
| | The long direct request's 3 s | Restored | A delay of 4 s passed the replacement, and fails now. 18 of 18 runs pass, six at a time on two cores |
| | The stalled stop's 4 s | Restored, as idle time | A delay of 1.5 s passed the replacement, and fails now. It passed the same 18 runs |
| | `a_starting_origin_keeps_the_archived_ages` | **Weaker** | It passes with either of the two new guards removed. The earlier form failed without its one guard |
| | The tests of repeated reloads moved from the host to the gateway | **Slightly weaker** | They keep every case and number, and two were added. They always deliver a report between attempts, which a real host may not |
| | Two forgeries left the test of the trusted table | Restored | A new forgery fails it if `payload_digest` is not compared |
| | `busy_host_that_catches_up_keeps_its_throughput` | **Does not guard its fix** | Seed 22 also passes without it. `tests/agent/test_cpu_load.py` has the fix's tests |

## Cases that had not been run

On a shared machine, and one run each unless stated.

| Case | Result |
|---|---|
| Loss of unsynced writes: `tests.faults.power_loss` | No violation in 20 power cuts and 189 versions. It fails without a pack's fsync, and with SQLite's `synchronous = OFF`. ext4 commits its whole journal, so it may hide a directory's missing fsync |
| P4 in a large fleet | 100 and 300 simulated hosts admit 1 MiB within 0.12 s; that model shares no link. 1,000 need about 20,000 threads, and were stopped at 10,000 |
| A new certificate authority, in three rolling restarts | No violation, and no failure in 45 publishes |
| Exchanged data directories of two origins, twice, and of two agents | No violation |
| A learner's memory in 157 rollbacks under TLS | 36 MiB after 29, and 37 at the end |
| The same in 14 compressed uploads of 64 MiB | 90 MiB before, 159 after the first, 153 after the last |
| `Fatal error on SSL protocol` | Not reproduced in a campaign of 58 faults, nor by 44 ways to close or cancel a connection. In uvloop's source, that path only logs, and closes the connection |
| Origins that are killed twice as they first open the data of 0.1.0 | 12 of 12 runs then pass the upgrade's test |
| Traffic in deep trees: 12 replicas of 2 hosts | Hosts sent 12.75 copies of the first version, with headers, where 11 suffice |
| The `cadence` soak | No violation in 132,708 outputs, but **it exits with 1:** agents grew from 35.8 to 43.6 MiB. That is the cache of deltas, which holds 201 updates, and not 17 as the manual said. At one version a second, 100 versions gave 39.8 to 61.5 MiB; with a cache of 4 updates, 60 gave 37.8 to 37.9. The check is unchanged. Filling the cache first, with 201 quick publishes, exceeds the preset's archive limit. Since [unusable deltas are freed](bugs/unusable-deltas-stayed-cached.md), one run has passed |
