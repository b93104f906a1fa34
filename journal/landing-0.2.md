# Landing 0.2.0 behind a reliable CI

**Problem.** CI refused four submissions in a row, each for one intermittent test, although each had passed `.ci/run` locally. The separate commits were lost, and their tree is now one commit.

## Changes to CI

| Change | Reason |
|---|---|
| Test stages run one after another | Agents pace by the load of the whole machine. Ten more minutes cost less than a refusal |
| Each pytest process has its own network and `/dev/shm` | One refusal was a port that another test's MinIO had taken |
| A wait that times out polls once more under a profiler, and prints the predicate's variables and its calls' results | It printed only `<lambda>`. That poll cannot make the wait succeed |
| The run ends with each failure's error lines | Only part of CI's output comes back |

`tmp_path_retention_policy=failed` was not adopted: the disk suffices, and it broke one test's teardown in the repetitions.

## Repetitions

`repeat_tests` runs a file on one core, alternately with random priorities beside a busy process and with random pauses of threads. The machine's load average was 60 to 200 throughout.

| Files that changed since `4932f74` | Runs of each | Test executions |
|---|---|---|
| 182 of the main suite, before this round's fixes | 6, perturbed | 17,860 |
| Those and this round's new files, 210, after nearly all fixes | 2, perturbed | 6,838 |
| This round's new and changed tests | 8, perturbed; 7 for `test_lost_models.py` | |
| 7 of `tests/faults` | 4 or 5, plain | 862 |
| TRL and verl; SGLang; vLLM | 1 or 2; 1; 1 of four files. Each stage also passed once on the fixed code | |

**The aim of eight runs in every environment was missed** for the fault tests, the engines, the frameworks, the clients, the simulation and the oldest dependencies. Half of the cores did not suffice.

**Each race that these runs found failed only once in them, so more are likely to remain.** The perturbation is far harsher than CI, which makes their rate there unknown.

## Each failure

"Perturbed" is the tool's default, and "plain" is `--perturbation none`.

| Test | Cause | Change | Failures before; after |
|---|---|---|---|
| `test_clean_restart_continues_the_generation_without_a_wait`, the last refusal | **Product:** [the first claim omitted an origin](bugs/first-claim-omitted-an-origin.md) | It lists every origin | The claim listed two in 8 of 12 starts; in 0 of 12 |
| `test_replacement_in_a_running_cluster_inherits_the_generation`, `test_no_client_sees_a_version_until_its_entry_is_archived` | The same. The second names a record by its number; its cause is inferred | The same | 1 of 6 each |
| `test_zones.py` | **Product:** [origins replaced relays before their first chunk](bugs/origins-replaced-relays-before-first-chunk.md) | The test is unchanged. Starved relays still cost copies, so real time still matters | Worst counts of 1.42-1.54 copies; 1.08-1.35. The limit is 1.5 |
| `test_sparse_versions_come_from_the_history...`, a refusal | **Product,** fixed earlier: an ended request's demand took another turn | None | 5 of 16 with that fix reverted; 0 of 48 |
| `test_every_query_has_data...`, a refusal | Another test's MinIO had its port | Isolation, and an address of its own | |
| `test_planner_process_serves_tls...[9]`, a refusal | Reported as a race in the planner, and fixed earlier. That was not confirmed | None | 0 of 36 with the oldest dependencies |
| `test_cluster_recovers...[host_link-0]` | Fixed earlier: a paced download waited for a late parent | None | 0 of 24 plain |
| `test_group_keeps_its_version_across_a_lost_worker_and_gateway` | **Unknown.** No failing interleaving was found in the code | None | 0 of 48 |
| `test_disconnected_and_silent_hosts_leave_the_topology` | It acted before the view had settled on one origin | It waits for that | 2 of 54; 0 of 78 |
| `test_local_pin_gets_an_early_notice...` | It polled for a state that a refill ends | The state is permanent | 12 of 150; 0 of 150 |
| `test_fill_that_downloads_cancel...` | A deferral never expired on its stopped clock | No deferrals | 1 of 48; 0 of 160 |
| `test_an_origin_that_lost_a_model...` | A timeout of 3 s included an origin's start | It waits for the start | 3 of 3 with a delayed start; 0 of 27 |
| `test_memory_does_not_grow_with_the_model...` | It waited for the head's pack, and read its bases | It waits for all | Not reproduced |
| `test_corrupt_delta_falls_back_to_a_raw_chunk` | Any number of retries could precede the source's check | The check is ordered, and the count exact | 1 of 6; 0 of 32 |
| `test_restore_takes_a_cluster_from_three_origins_to_five`, and its twin `test_loss_of_a_majority_needs_a_restore` | It restored from an origin without `sync` | Both run `sync` | 1 of 6; 0 of 8 |
| `test_tag_that_is_paused_until_its_version_is_dropped...` | It waited for a drop after a fixed number of publishes. That an origin had room is inferred: pausing one did not reproduce it | It publishes until the drop | 1 of 6; 0 of 8 |
| `test_publisher_is_usable_after_sigint...` | A rank saw its peer close before its own signal | It accepts both | |
| `test_random_faults_violate_nothing...[short_model_campaign]` | Deterministic for a commit, but its seeds draw between none and two invalid requests, and it requires one | **None.** Moving the assertion to a forced schedule was judged looser, so both tests exist. Any change to the source can fail it, which the local run shows | 2 of 5 commits |
| `test_a_model_that_the_backup_lacks_reuses_no_number[url]` | A read's 20 s included the recovery of every origin | It waits for their health | 1 of 2 |

Four more failed only because of the perturbation: two read a thread's niceness, and two start 8 or 16 hosts on the one core and time out.
