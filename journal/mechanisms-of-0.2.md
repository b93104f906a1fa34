# The mechanisms' rules before release 0.2.0

The manual used to state every rule and constant of the mechanisms, and a new user found it cryptic. It now says only what a user can rely on and must do.
This entry keeps the detailed rules and their reasons as they stood at `8597d289`. It is not maintained: the code has the present values.

## What the checker accepts

The checker in `tests/faults/` applies the last column to every fault test. Its only inputs are what
clients sent and received, and the fault schedule. It has its own stand-in engine and its own copy
of the weights.

| | Promise | How it is checked |
|---|---|---|
| P1 | An output carries one version, and every step was computed from that version's complete, verified weights | Every token is recomputed, also in aborted and resumed outputs. Every event has the same version and the log's digest |
| P2 | A version is published only once a majority of origins has stored its entry, and they or the archive's storage its bytes, durably. It then never changes, and no worker runs an unpublished one | Publish results, `versions` and `fetch` agree. A log read contains every version that any client saw before it began. A `request_id` appears once; a definite failure and a fenced publisher never appear. With a majority of origins, `fetch` succeeds for every version that a request may still pin |
| P3 | On each worker, the version that new requests get never decreases, across restarts too | Each worker is probed 10 times a second |
| P4 | A connected worker serves a version, or a newer one, within 30 s of its publication. A keeper of an old version has 30 s from the end of that version's last request, not counting new direct requests admitted after the publication. It takes no new request on its old version 30 s after the publication | No worker has 30 fault-free seconds in total without serving it; a restart or disk fault resets them. An engine that holds one version is excused only by requests on the version that it admits, or on any old one while it admits none; an idle session excuses it only during a fault. No more may be late than those requests need, and never all. On such engines, no new request gets an older version after 31 fault-free seconds. Larger fleets and models: Performance |
| P5 | A worker more than 3 versions behind refuses new work | No request or session gets version v if it was sent after any client saw v + 4 |
| P6 | A request finishes on its version, or is aborted with a reason | Every response is whole or has a documented code, unless its own server had a fault. Sessions and resumptions keep their version. A deleted session and an altered resumption produce nothing |
| P7 | Throughput during an update is at least 85% of steady state | The worst 1 s window is always reported, and enforced only on request, because it needs an idle machine. The suite bounds an agent's share of a saturated core. **When inference saturates every core, some updates miss it,** as did a dense update of 140 GB. See Results and Performance |
| P8 | A request through a gateway finishes within `max_pin_seconds` while a healthy host can get and load its version. Versions that outnumber the holders take turns | An abort is accepted only near `max_pin_seconds`, without a majority of origins, or during a fault of its own gateway. `version_unavailable` and `worker_lost` are also accepted while no host is healthy, or if hosts have two slots and their engines hold several versions |

The promises hold for each model separately. In addition:

- Once a named model's first publish has returned, no request that names it gets another model's weights. One exception needs a gateway and a host that are both cut off.
- A session or a resume token works only on its own model.
- No origin votes in a model before it has recovered it. If a majority loses one model's directory, that model stops until a restore, and the others continue.
- After a restore, no model publishes below `--next-version`, even if the backup lacks it.
- For an adapter, P1, P2 and P6 hold for the pair of versions, and P3 to P5 for each gateway.
- A version stays archived from the return of `tag` until `untag`. Tags and settings are linearizable.
- `wait_for_fleet` counts a silent engine of your own as not ready, like a hung worker.
- A change of `max_pin_seconds` shortens no pin that has begun.

The checker judges each model by itself, so no fault of one model's learner excuses another. It recomputes an adapter's tokens from both versions.
The load also sends sessions and resume tokens to other models, which must refuse them.

A replica counts as one worker on one host, which is impaired while any of its hosts is.
`weightcast.Client` is held to the same rules as a gateway. A run also fails if:

- a log read fails with a majority of origins, or a publish and its retries still fail after 15 s with one, plus a lease after a fault;
- a publisher is fenced without a rival, gets an error that no fault explains, or is refused for space although disks have some and the protected versions fit the limit;
- a host holds more than `max_resident_versions` versions, or an origin's archive exceeds its limit, beyond the one version of a compaction;
- a process exits by itself or logs a traceback.

The harness also runs the transformers engine, process and reload mode against a mock of vLLM, and
`DistributedPublisher`. With `--in-place`, every engine holds one version.

## What is verified where

The log entry commits two BLAKE3 digests: the version's, and that of its
chunk table.

| Who | Checks | When |
|---|---|---|
| Publisher | Hashes every byte with BLAKE3 and XXH3-128. Decodes each payload. For a sparse delta, the previous version's linear checksum plus that of the changes must be that of the caller's bytes; any other payload is applied, and its base and result must match their XXH3 | Before it sends the chunk |
| Publisher | Changes that a device has found must lead from the host's base to the linear checksum that the device computed. Otherwise it reads the device's copy, and checks that | The same |
| Publisher | Both hashes of each chunk that it did not send raw, a second time, and that the table has the proved rows. With `trust_hosts=True`, a host's report may replace the second hash, so a holder of the fleet token could hide a fault of the first | Before the commit |
| Any receiver | BLAKE3 of the payload's bytes. For a raw chunk, that is the content's digest | Before it stores or relays the chunk |
| Origin | The payloads' digests, and the chunk table against the entry. **It does not apply deltas.** On storage, the ranks verify the payloads, and it checks only that the chain's objects exist with their sizes | Before it accepts the entry |
| Agent, `fetch`, `audit` | Every rebuilt byte, with BLAKE3 | Before the chunk counts as verified |
| Agent | Every byte of a version that it rebuilds from its history, with BLAKE3. On a mismatch it reads the archive | The same |
| Agent, `fetch`, `audit` | The whole chunk table against both digests of the committed entry | Before a worker or the user can open the version |
| Agent | Every stored version with its checksums | At its start, before any pin |
| Agent | Names, sizes and times of the slots' files; writable mappings of them | Every 0.25 s and 1 s; at longer intervals above 50 files, up to 17 s for 4,096 |
| Agent | Every resident byte, with 0.3% of a core: about 25 s per GiB. Each chunk gets BLAKE3 in one pass of eight, and otherwise XXH3 | Continually; an agent's models share that time. A change revokes the version, which is then downloaded again |
| Agent | Every byte of a version that an engine has copied, with BLAKE3 | Before it reuses the slot. A change revokes the copy too |
| An engine that copies weights | One read of all its mapped memory, against checksums with a secret key, from the slot that the agent verified. The undo log supplies only positions, so its damage causes at most a repair. A wrong 32-bit word is always found, and any other difference in 16 KiB is missed with a probability of at most 2^-32 | After each update, before any request |
| Origin | The whole archive | On its disk every 6 hours, and on storage continuously |

XXH3 and the linear checksums are not cryptographic hashes. Only the background check, and a publisher's or an engine's checks of its own memory, rely on them:
every byte is verified with BLAKE3 before its first use. A version of format 1 has no checksums,
and is verified with BLAKE3 throughout.

## The test of each fault

Tests are in `tests/faults/`; each name starts with `test_`.

| Fault | Cost | Test |
|---|---|---|
| A worker or host dies | Its gateway requests resume elsewhere at once. Its direct requests lose their connection | `host_faults`, `trajectories_that_span_eight_versions_survive_a_host_loss`, `python_client_resumes_after_host_and_origin_faults` |
| A worker or host hangs or is cut off | Its gateway requests stall for `--worker-timeout-seconds` (4 s), or half of that if the whole host is silent. If several hosts are, a request can stall on more than one. Its pins are revoked when their slot is needed | `host_faults`, `paused_worker_emits_nothing_from_a_revoked_slot` |
| An agent dies, hangs or is cut off | Its workers refuse new work once the lease ends. The fourth publish after its version waits for that, which at a steady interval costs at most 2 s. It then skips to the head | `fast_learner_passes_a_dead_host_with_default_leases`, `paused_relay_refuses_work_then_skips_to_the_head`, `partition_of_each_role`, `host_that_reaches_only_a_stale_origin_stops_admitting` |
| A host restarts with an old or empty directory | It admits nothing until it has the head | `host_with_a_stale_directory_never_goes_back`, `replacement_host_and_worker_serve_only_the_current_version` |
| One host of a replica is behind, hangs or dies | The replica stays on the last version that all its hosts have. After a loss, its gateway requests resume on another | `replica_stays_on_the_version_of_a_host_that_is_behind`, `requests_of_a_replica_that_loses_a_host_resume_on_another` |
| A replica loses a link while its hosts' current version cannot load | It returns to the last version that it admitted | `new_link_permits_the_previous_version_unless_the_next_was_admitted` |
| A host of a vLLM replica is killed during an update | No request runs while the ranks differ. Every node exits, and the replica serves again after their supervisors restart them | `replica_returns_by_itself_after_a_host_is_killed_in_an_update` |
| During such an update a worker or agent restarts, a member is paused or cut off, or the version is revoked | The update runs again on the running server | `faults_in_an_update_need_no_restart_of_the_server` |
| Every holder of a pinned version is lost | Its requests wait while another host rebuilds it, or reloads it from the archive | `version_is_reloaded_when_every_holder_is_lost` |
| The last keeper of a version dies, with the allocator | Its requests wait while another worker loads the version | `session_outlives_its_keeper_and_the_planner` |
| Relays die during a transfer | Their receivers use other sources; the origins' upload stays bounded | `mass_join_survives_the_first_level_relays` |
| A gateway is lost | Callers resume streams on another and repeat other requests. Sessions continue | `origin_and_gateway_faults` |
| A machine disappears without closing its connections | Its peers reconnect when it returns | `peers_recover_from_half_open_connections` |
| A host or origin restarts with corrupt files | It replaces them from its peers. A worker pins no stored version until its agent has hashed the slots | `restart_with_corrupt_directories`, `worker_that_starts_before_its_agent_resumes_nothing_on_unverified_files`, `origin_starts_with_a_corrupt_database_header` |
| A minority of origins is lost | A retry inside the clients. With one of three lost, another that restarts waits for it | `origin_and_gateway_faults`, `five_origins_publish_with_one_down_and_one_replaced` |
| A majority of origins is lost | Publishes and session calls fail, and admission stops within a lease. Running requests continue for up to `max_pin_seconds` | `origin_quorum_loss_stops_admission_but_not_requests` |
| An origin restarts with an old or empty disk | It votes only after it has caught up. See The manifest log | `origin_that_lost_a_publish_does_not_outvote_it`, `replaced_origin_refills_its_archive` |
| The whole cluster restarts | Every origin must return. Publishing waits one lease unless each stopped cleanly, without a reboot or a new container. With an archive URL, such a start also takes 7 s, and publishing waits 5 s longer. The log and the sessions survive | `whole_cluster_restart_keeps_the_log_and_sessions`, `lease_of_a_silent_host_outlives_origin_restarts` |
| The learner dies in a publish | The version is published whole or not at all. A retry with the same `request_id` publishes once | `learner_death_at_each_step_publishes_once_or_not_at_all`, `sources_die_when_relays_have_half_a_version`, `staged_version_that_never_commits_is_never_served` |
| Every origin restarts during an upload | The publish continues | `publish_outlasts_a_restart_of_every_origin_in_mid_upload` |
| A rank of the learner dies or hangs | The version is published whole or not at all | `rank_faults_publish_a_whole_version_or_none` |
| A rank dies while it sends to the hosts, or cannot reach them | They read the storage through the origins | `hosts_finish_a_version_whose_rank_dies_and_discard_an_uncommitted_one`, `seeding_outlasts_restarted_corrupting_and_unreachable_hosts` |
| The archive's storage is slow or unavailable | Publishes and reloads wait, and so does an origin that starts. Hosts keep serving | `tests/storage/test_storage_faults.py` |
| Every origin is restored from a backup | With an archive URL, nothing is lost. Otherwise `weightcast restore` serves the backup's head under a new number. Hosts move forward to it, and abort the requests on lost versions | `hosts_follow_the_restored_log`, `restore_between_an_upload_and_its_commit` |
| The origins start on copies of a backup, without `restore` | They stay inactive and name the command | `undeclared_restore_is_refused_until_it_is_declared` |
| An archive's storage is restored from a backup | `init --next-version` serves its head under a new number | `restored_storage_reuses_no_version_number` |
| Paused origins resume after a takeover | They grant no lease and refuse reads of the log | `origin_that_resumes_after_a_takeover_grants_no_lease_and_reports_no_head` |
| A copy of the cluster starts on its archive URL | It stays inactive while the original runs. Otherwise it takes over, and the original commits nothing more | `tests/storage/test_claims.py` |
| An engine cannot load a version | Its worker serves the previous one until that is 4 behind | Campaigns with `--unloadable-versions` |
| Two learners | The older gets `PublisherFencedError`. A rollback is a new version | `racing_learners_never_share_a_version`, `restarted_learner_appends_and_fences_the_old_one` |
| A burst of publishes | Hosts skip versions. Old versions that outnumber the slots take turns | `publish_burst`, `single_host_finishes_requests_on_five_versions` |
| A zone is cut off or lost | Its hosts refuse new work once their leases end, and catch up from the origins. Other zones wait at most one lease | `zone_is_cut_off_then_loses_every_host` |
| A slow link | Only the hosts behind it lag | `slow_links_do_not_delay_healthy_hosts` |
| Corrupt bytes on the wire, in a relay or in an archive | The chunk is fetched again, or the connection is reopened. A request gets `worker_lost` only if it loses links for the resume timeout without a token | `corrupt_packets_change_no_output`, `tls_connections_recover_from_corruption_and_restarts`, `relay_serves_chunks_that_changed_after_verification`, `corrupt_archive_is_never_served` |
| A delta is corrupt, or its base differs | The rebuilt chunk fails its digest and is fetched whole | `corrupt_deltas_reach_no_worker_and_no_archive`, `delta_meets_a_base_that_changed_after_verification` |
| A delta is damaged in the learner | The chunk is sent raw, or the publish fails with nothing published | `corrupt_deltas_reach_no_worker_and_no_archive` |
| The archive is at its limit | Old versions are dropped. `publish` raises `InsufficientSpaceError` while those that may be pinned fill it | `archive_at_its_limit_keeps_every_version_that_may_be_pinned` |
| A full disk | A host serves what it has until it is 4 versions behind. `publish` raises `InsufficientSpaceError` if a majority of origins is full | `full_disks`, `restart_on_full_disks` |

Five schedules run a second time with a mechanism patched out. The checker must then report P1 without
pinning, the group pin or verification, and P5 without the lease.

## The log

Each version number is one instance of Paxos, with no leader among the origins. Version v + 1 is
proposed only after v is chosen, so a replica has at most one undecided version.

| Mechanism | Rule |
|---|---|
| Epoch | A publisher takes one epoch from a majority. Origins then refuse lower epochs. The epoch is also the prepare phase of all later versions, so a publish normally needs one accept phase |
| Confirmation | Each start of an origin draws a random incarnation ID. After a majority grants an epoch, a ballot, an entry or a lease, the requester asks the same origins again and retries if an ID changed |
| Recovery | A starting origin reads its peers twice and merges their entries, epoch, promise, accepted entry and leases. The leases come only with the last page of entries. It stays inactive if its log contradicts a peer's. No timeout overrides this |
| Restore | `restore` draws a new `cluster_id` and appends one entry that skips to the new head. Its directory is pending, which blocks a cold start until `init` has seen every origin and waited one lease. With an archive URL, the first origin writes that entry to the storage before the new cluster's claim |
| Saved leases | Leases are in memory. An origin that stops cleanly writes them to the file `leases`, and removes that durably at its next start. Without a quorum of active peers, recovery needs such a table from every inactive origin; otherwise it assumes a lease on version 1. A table counts only with its marker `/dev/shm/weightcast-leases-*`, which that start removes too, so a restored or rolled-back one does not. Leases expire while the origin is stopped, and active peers' tables replace a saved one |
| Bytes before the entry | An origin accepts an entry only while its archive can rebuild the version. |
| Learning | From a publisher, an origin learns only that the entry it accepted is chosen. It fetches any other entry from its peers, so a publisher cannot add one whose weights no majority stores |
| Rollback | Origins refuse a rollback to a revoked version, unless one of them has already accepted that entry. `revoke` runs a ballot for the next version, which commits such an entry, or stores that no lower ballot can win |
| Retry | Origins refuse an entry whose `request_id` is in the log, and return the original |
| Read | The head is the highest chosen entry, once a majority has accepted nothing after it. Entries travel in pages of at most 1,024 entries and 2 MiB |
| Notice | Each origin tells every host of a new head or revocation. It sends a connection each revocation once, and the host confirms how many it has written. An entry over 2 KiB is abridged, and the host requests it whole from one origin |
| Repair | Origins fetch missed entries, and complete an entry that stays undecided for about 0.2 s |
| Lease | A lease on version s is a majority's promise not to accept s + 4. The host selects the duration, counts it from before it asked, and renews four times a period and after each activation. In a fleet of 250 or more, it renews at once only if its lease forbids the next version or is about to end. A request replaces the host's earlier lease, so the host lowers its own deadline before it requests a shorter one. Once s + 4 is requested, origins stop renewing s and notify the hosts; a host that is that far behind stops admitting, then releases |

`PublisherFencedError` and every other error of an append mean that it published nothing.
The exception is `PublishOutcomeUnknownError`: retry with the same `request_id`.

In `src/weightcast/log/`, `replica`, `proposer`, `reads`, `recovery`, `disk_loss`, `bootstrap`, `lease_table`,
`lease_holder` and `lease_duration` perform no I/O. `driver` runs their operations over sockets, and `storage` keeps one
SQLite file with a checksum per record and a format version. A replica keeps its last 32 entries in
memory; for a request that needs an older one, its caller reads the entry and repeats the request.

The file has format 6. An origin opens an earlier format and raises its number, after which an earlier release
refuses the file. An entry's digest covers a later field only where it differs from its default, so
adding an optional field keeps the digests of stored entries.

## Checks of the log

| Check | Scope | Command |
|---|---|---|
| Model check | Every interleaving of 25 scenarios on 3 origins, 2 million states. Each has two or three clients with one attempt each, one or two versions, and at most one restart or restore | `pytest tests/log/test_model_check.py` |
| Long model check | 6 more scenarios, up to two restarts | The same with `WEIGHTCAST_LONG_TESTS=1` |
| Simulation | 1, 3, 4 and 5 origins with publishers, readers and hosts; loss, duplication, one-way partitions, disk rollback, clock drift, random lease durations; progress after the faults stop | `pytest tests/log/test_simulation.py`; longer with `WEIGHTCAST_SIMULATION_SEED_COUNT=1500` |
| Injected defects | 42 defects, each of which one of the checks must detect | Included above; see `tests/support/log_defects.py` |

Both checks run the production state machines. They replace the sockets, SQLite and the archive,
which the other tests in `tests/log/` cover with real files and processes. The
simulation of a whole cluster includes them.

## Leases

A host admits requests only while it holds a lease, which keeps it within 3 versions of the head.
A lease that outlasts the next 3 publishes stalls the learner if its host dies, and a short one stops
admission sooner when the origins are unreachable. So each host requests the greatest of these, but at
most `--lease-seconds` (60):

| Term | Purpose |
|---|---|
| 3 times the median of the last 7 publish intervals. One interval less for each version that the host lags, down to one | The lease ends before the learner needs it to |
| The time since the last version | The lease grows while publishing pauses |
| 1 s per 250 hosts | An origin answers at most about 1,300 periodic renewals a second, up to 15,000 hosts |
| 16 times the duration of the last renewal | An overloaded host or origin gets longer leases and fewer renewals |
| `--min-lease-seconds` (8) | A burst of publishes causes no lapse |

A host admits through a stall of up to 73% of its lease, whether its own or the origins': 5.8 s at
the minimum. If outages of the origins matter more than dead hosts, set `--min-lease-seconds` to
`--lease-seconds` for a fixed lease. A cluster of release 0.1.0 gets the default minimum.

| A host dies | Its lease delays one publish by |
|---|---|
| At a steady interval of 3 s or more, from the first versions on | Nothing if it served the head; at most 2 s if it lagged by one version |
| At a shorter interval, or while it lags further | At most the minimum lease, or one interval if that is longer |
| In a fleet of over 2,000 | At most 1 s per 250 hosts, less the time of the publishes before it |
| During a pause or an overload, or while the learner was slower | Up to the lease that it had then, at most `--lease-seconds`. An origin cannot shorten a lease without its host |

An agent that restarts closes its workers' admission, and then releases its predecessor's lease. It
does so only for the same admission file, address and boot, because the agent of a copied directory
may still be running.

## Transfer

One protocol moves chunks between all processes: upload, replication, relay, archive repair, `fetch`
and `audit`. Slots, packs and the publisher's copy implement one interface (`store/interface.py`).

Chunk `i` belongs to stripe `i mod 8`, and each stripe has its own tree for each zone and partition, rooted at the
origins. A host receives and offers only its partition's chunks. A host has at most 8 children in all trees together, so it uploads at most one copy. A
receiver subscribes once per version, and each parent then streams its stripe without further
messages. TCP's window is the only flow control. The schedule (`broadcast/state/schedule.py`) acts only
on late chunks: it asks every source what it has, and moves them to those that have them.

| Event | Response |
|---|---|
| A parent dies, hangs, falls behind the others or lacks chunks that they have | Its chunks move to other sources after 0.1 s, or up to 1 s on a paced host or a slow link, plus 0.1 s per MiB of a long payload in progress. The origins rebuild the zone's trees |
| A parent has its chunks, but sends at under half the typical parent's rate | An unpaced receiver may also take them from an origin or the publisher |
| No source has a late chunk for 2 s, or 0.3 s once a newer version is committed | The host asks the origins, each of which accepts 8 such hosts at a time |
| A payload fails verification | It is fetched from another source. A source that has sent 3 such payloads ranks last, and is asked at most every 2 s |
| Several sources' bytes arrive too slowly to complete a read | The host's own link is full, so the chunks stay where they are |
| A rebuilt chunk fails its digest | It is fetched without encoding |
| A host is behind | It skips to the head, through a chain of deltas if its sources have one: an origin's archive, or a relay's payload cache. Beyond 12 versions it asks the origins first |
| A host reloads an old version | It reads batches of half a publish interval, at most 2 s. While the host is behind, it pauses for up to 9 times the last batch's duration. At intervals under 4 s it also limits its TCP window |
| A host starts without a version | It takes from the origins only what its relays have not offered after 1 s |
| A host has no version, and a dense upload is in progress | It downloads that upload beside the head, and drops the head once the upload has committed and is further along |
| Publishes outpace a host | It finishes the version in progress, from the archive if peers have dropped it |
| A relay sends other content with matching rows | The table check fails. The host reads the table from an origin and fetches the chunks that differ |

### Seeding

With an archive URL, the origins tell each rank the roots of the trees, and the rank dials those that need its files
(`publisher/seeder.py`). A root takes its stripes of each file from that file's rank. So a rank sends one copy to the storage
and one to each zone, and a host that holds the whole of a partitioned version adds a copy for its zone.

Only the storage paces the encoders. A rank keeps up to 512 MiB of recent payloads, and sends older chunks raw from its copy,
until its next publish or `close`, which waits up to 30 s while hosts keep taking chunks. Once an upload is durable, the origins can read any chunk from the storage for a host.

| Event | Response |
|---|---|
| A rank has ended, cannot reach the root, or has begun another upload | The origins replace it |
| A rank is silent for 5 s, or has sent 3 damaged payloads | The origins may send its chunks too |
| A rank is still sending 10 s into a download that is not paced | Each origin also sends its chunks, two at a time |
| A relay is dead or lacks many chunks, or stays slow after the root's own stripes have arrived | The root takes those chunks from the ranks |
| A host is several sparse versions behind | The ranks decline, because relays and origins have the chain of deltas |

### Pacing

One rule limits an agent's receiving, sending, rebuilding and slot allocation (`broadcast/state/pacing.py`):
they use the spare CPU time or, if that is too little, the even rate that completes the update at its deadline.

| Term | Value |
|---|---|
| Spare CPU time | The host's cores less 1.5 times what other processes used in the last 0.25 s, and at least 3% of them. A host at that minimum is saturated, and stays so while under 5% of its time is idle. There the minimum rises from a fifth during an update's first 2 s. The first two samples of an update lower nothing, because a learner or an origin may share the cores |
| Even rate | The update's remaining CPU time, extrapolated from the second half of its progress so far, over the time until 1 s before the deadline |
| Deadline | 20 s after the oldest commit that the host does not serve. If commits overtake the host, it is at most 1.5 publish intervals after that commit, which is halfway to a refusal under P5. It has passed if the host has no version, or is 3 behind |

Each thread waits for the CPU time of its own previous step, so threads resume one at a time. A saturated host charges each read in advance. After the
deadline nothing is limited. A saturated host relays a compressed chunk raw, so that its subtree need not decompress it.

A download starts before its slot has pages, and allocates those that it reaches. Up to 8 background threads
allocate the rest, and then spare slots up to three in all, or two if every engine on the host copies its weights, with the budget that transfers leave unused.
They start with the first download. A host refills an allocated slot rather than start a new one.

## Threads and buffers

| Process | Thread | Work | Writes |
|---|---|---|---|
| Any | Event loop | Control messages, the schedule's ticks, the log, leases, sessions | No chunk |
| Any | One stream thread per end of a link, at niceness 10 until an update's deadline | Sends with `sendfile` or from a payload. Receives with `recv_into`, hashes, and wakes the senders. Three at a time process TLS records | A raw chunk's range of the slot, under a reservation; otherwise a new payload buffer |
| Agent | Rebuild pool: at most 8 threads, with the kernels; below 128 MiB one, with numpy | Copies the base, applies the payload, and computes XXH3 and BLAKE3, in one pass for a sparse delta. An idle thread hashes a raw chunk for its stream | The chunk's range of the slot |
| Agent | Allocators: at most 8 | Allocate a new slot's pages, from its end | No content |
| Origin | Archive executor; log storage | fsync, repair, full copies; SQLite | Packs; the log |
| Origin | Four pack writers per dense upload of 512 MiB or more | Write with `O_DIRECT` | The pack |
| Publisher | The caller, and up to 15 encoder threads | Compare, hash, encode, prove. With `publish_async`, other threads hash, encode, prove and upload each window once it is compared | The chunk's range of the publisher's copy |

A stream reads a raw chunk straight into the slot (`broadcast/chunk_reservation.py`), and the chunk counts as received once its BLAKE3 matches.
No such read blocks. So a verified duplicate or a withdrawal ends the reservation without waiting for a peer, and the stream then discards the rest.

| Buffer | Owner and lifetime | Bound |
|---|---|---|
| Slot | The agent writes it under the exclusive lock, one thread per chunk. From activation on it is immutable; workers, senders and the next rebuild read it | `--max-resident-versions` copies |
| Payload awaiting its rebuild | Immutable, shared by the rebuild pool and the senders. Streams stop reading at the bound | 64 MiB |
| Payloads arriving from ranks | The streams of one origin or root, which take turns at the bound | 128 MiB on an origin, 256 MiB on a host |
| Payload cache | The agent, for children that are behind. The oldest goes first. After 5 to 10 s without traffic, only the deltas that lead to a resident version stay | 96 MiB or an eighth of a version |
| History | The agent. Its deltas are those of the payload cache | `--history-bytes`: a third of a version |
| Newest payloads of an `O_DIRECT` pack | The origin relays them from memory. Streams stop reading while all are unwritten | A sixteenth of the version, at most 64 MiB |
| Pack | The origin appends under a temporary name, and never changes a renamed pack | The archive's limit |
| Publisher's copy | The base of the next delta, which overwrites it | Usually one copy |

## The planner

Each origin has a **planner** (`origin/planner/`), which keeps the roster, the relay trees, the allocator and the routing table of each model. All of that comes from heartbeats, so
a planner stores nothing, and any of them can take over. The origin's own event loop keeps the log, the leases and the sessions.

| Part | Rule |
|---|---|
| Connections | Hosts and gateways open a second connection to each origin's port. Its first byte names the planner, and the origin passes the socket on before TLS begins |
| Process | The planner shares the origin's loop up to 200 connections, plus 50 for each earlier entry in the origin list. It then moves to a child process, which the origin restarts if it exits or is silent for 20 s |
| Link to its origin | The planner reads the head, the revocations and the sessions' versions from it, and reports the hosts' pins and the trees' roots. The origin keeps a lost planner's pins until the next one has a complete roster |
| Routing table | A route is a host's report without its counters (`fleet/routing_table.py`). Changes are encoded and compressed once, in batches that every gateway process reads. Each worker's request and token counts travel beside the routes. `status` reads whole reports on request |
| Notices | Every origin sends each notice to every host, in batches between its other work. It starts with the hosts that have picked it at random, so all have the notice once each origin has written its share |

## A host's history

Slots are a cache. The agent fills them with the versions that its plan names (`agent/slot_cache.py`), from its **history**
if it can, and otherwise from the archive. The history is an undo log in the agent's memory (`agent/history.py`).

| Part | Rule |
|---|---|
| A step | The changes from one upload back to another (`store/changes.py`). For each chunk it is the delta that arrived, shared with the payload cache, if that can be subtracted. Otherwise it is a delta in the other direction, or the old chunk |
| Recording | On a thread, after the activation. A step that exceeds `--history-bytes` is left out, as a dense update's or a change of file sizes is by default, so the history then starts again |
| Window | The oldest versions leave at `--history-bytes`, at the memory limit, at 1,024 versions, and `max_pin_seconds` plus 30 s after the next one's activation |
| A rebuild | It starts from the resident version that is the fewest steps away, backward or forward, and needs no origin. One pass copies and patches each chunk, and BLAKE3 compares it with a table that matches the log entry. It is paced like an update |
| Damage | A mismatch discards the steps that were used, and the version comes from the archive |
| A new or restarted host, or one that skips versions | It fetches the missing steps of up to 128 sparse updates from its relay parents, between updates and for a quarter of the time (`agent/backfill.py`). Only the roots, at most 8 per zone and partition, read steps from the origins; the others read only entries and manifests there |

## An engine's memory

One patcher (`patcher/`) updates the ranks of vLLM and SGLang, the copies of the transformers engine, and `DeviceVersions`. Its input is a list of **placements**:
each is a view of the engine's memory, and its values as a function of the checkpoint's tensors. It works in blocks of 16 MiB, or 64 MiB on a GPU.

| Step | Engine | What happens |
|---|---|---|
| Locate | Serves | The agent's `changes.sock` returns the deltas between the held upload and the new one, across any steps of the history and in either direction. Only their positions are decoded. The old version needs no slot |
| Stage | Serves | One pass over the new version's pinned slot gathers the values at those positions, and computes the expected checksums. Patches go to the device, up to half of its free memory |
| Write | Paused | Each patch is scattered. A block in which more than 1/8 of the values have changed is copied |
| Verify | Paused | One read of all placements, on their device, with one synchronization. On a GPU it is one Triton kernel, or torch operations if Triton is unavailable |
| Repair | Paused | Blocks that differ are copied, and everything is read again. A second difference fails the load |

Where the history has a gap, the agent does not answer within 2 s, or the files' layout has changed, staging finds the positions by comparing the slot with the engine's memory.

Values and expected checksums come only from the slot, which the agent has verified with BLAKE3. So a damaged or forged history can cause a repair, but no wrong value.
Each 16 KiB has a 64-bit checksum whose key never leaves the process. It detects every change of one 32-bit word, and misses any other with a probability of at most 2^-32.

## The allocator's plan

| Decision | Rule |
|---|---|
| Order | Training requests, then idle sessions, then evaluations. Each version gets one holder before any gets a second. Sessions and evaluations take no slot that a direct request or a `LocalVersions` pin uses |
| How many holders | Each worker takes 32 requests, or about 1.3 times the fleet's mean if that is more, up to `--max-concurrent-requests`. Those with the most tokens stay, because moving them costs the most. A host with a spare slot hands nothing off |
| When the others move | At an even rate of tokens, the cheapest first. A host frees its slot within 30 s and half of the shortest recent publish interval |
| A version has no holder | A free one loads it, preferably one that can rebuild it. If that takes 30 s and three load times, another starts too, up to three. A host without a free slot uses the next download's, until the next publish |
| Turns | Versions that outnumber the holders take turns, the longest wait first. A turn lasts four times its load and prefills (1 to 120 s), or until its requests end. Direct requests on the version that it displaces abort. Evaluations take turns only with each other |
| A version's requests have ended | It keeps its holder for up to 2 s, because reports can miss short requests. It is not loaded again |
| Different engines | An output continues only on the same `engine_parameters`, so each kind of engine needs its own holders. A session's next turn runs on any |
| Giving up | A request ends with `version_unavailable` once three hosts have failed to get or load its version, or all have failed to get it, or after the gateway's `--resume-timeout-seconds` (120) without progress. A download that progresses, a running load and a wait for a turn all count as progress, but not bytes that a host has already read in three failed attempts, nor a load on an engine that has failed twice on the version. The message names the host's error |

## Engines that hold one version

With `worker --max-loaded-versions 1`, and in reload mode, a worker generates nothing while it changes versions.
Two slots suffice, because the engine has its own copy of the weights. An external server in process mode reads the files, so there a keeper needs a slot.

**The deadline** is `--reload-deadline-seconds`, 30 by default.

- A worker serves the head within one deadline of the publish. A keeper does so within one deadline of its version's last request.
  A direct request that arrives after the publish does not count. The worker keeps both rules even without a plan.
- No new request gets an older version one deadline after a publish. Gateways prefer the head from the start, and use only it from 25 s.
  A keeper then refuses new requests, and its `/health` is 503. It refuses earlier if it is 3 versions behind, or has served a newer one.
- A worker that has requests serves until its engine has staged the next version, unless the deadline is near or a further version arrives. An idle one reloads at once.
- At most an eighth of the workers move at once, unless the deadline needs more. To prefer throughput with slow loads, raise the deadline.
- If a transfer or a load is too slow for the deadline, the worker admits for up to 15 load times after its host has the version, so that
  the fleet does not refuse everything. It also admits while newer versions fail to load.

| Case | Result |
|---|---|
| Requests that cannot move: direct or not resumable | They get `--reload-drain-seconds` (10) to finish, or less if the deadline requires |
| An idle session | Its version stays loaded for about 20 s after the publish or the last request. A later turn waits for a load |
| No host can rebuild a keeper's version, as after a dense update | One other host keeps the files in a spare slot, so that one lost keeper is replaced without the archive |
| A single worker | It takes turns between the head and the old versions. A gateway's new request waits for the head's turn, and a direct one is refused meanwhile. While publishes come faster than it loads, it only loads, and handed-off requests wait up to `max_pin_seconds` |
| A gateway's request that names an old version | A keeper runs it however old that version is, if its host is within 3 versions of the head |

## Engines with a limit on loaded versions

With `--max-loaded-versions N` of 2 or more, a worker holds at most N − 1 old versions. Set N to `--max-resident-versions` if memory permits.

At the limit, a version that the plan names replaces one that it omits. Direct training requests on that one finish, unless a gateway's training request has waited for
`--reload-drain-seconds`. A direct request for another old version gets `overloaded` until one is idle.

A newly published version replaces an old one at once: an idle one first, then one of evaluations, and last one whose requests cannot move. A version that was just loaded
for resumed requests stays for 6 times its load and their prefills. If there is no other, the worker unloads the version in service, and refuses new requests until the new one has loaded.

## The version in service

While a worker's engine loads a new version, or fails to, new requests get the version that it served
before. That version stays resident and admitting, idle or busy, until it is 4 behind the head or a
publish asks for the version that would make it so. The worker then refuses, and gives the engine's error.

- A failed load is retried after 0.5 s, doubling up to 30 s. A newer version is tried at once.
- An engine that reloads in place is given the previous version again after a failed reload. The
  failed version is retried once the previous one has served ten times as long as the attempt cost.
- A load that has taken 30 s, and 3 times as long as the last one, is abandoned for a newer version. A worker's first load gets 150 s. A server's reload in place cannot be cancelled.
- A worker that restarts after a failed load tries the head, and then returns to the version that it served. It
  needs the same address and write access to the agent's directory.
- A worker that outlives its agent keeps its version in service. After any other restart of a worker, only the head or a newer version is admitted: the
  version of new requests must never decrease, and an agent cannot tell its directory from an old copy.

## Full workers

Work that has a pin waits in a worker's queue once every holder of its version is at `--max-concurrent-requests`: a resumed request, a
session's turn, or a group's later choice. The longest wait runs first, and the worker refuses new requests with
`overloaded` until its queue is empty. A gateway's request chooses a worker again every second. A queue holds 4,096 requests, which count as active.
A gateway's evaluation is not queued: it retries, and competes with new requests.

## Sessions

A session counts as a pin on its version, idle or not. The origins store sessions in **blocks**: up to 1,024 sessions of one gateway process, with
the same version and about the same deadline. A session is two bits of its block, created and deleted, and its ID is signed with the block's random key.

| Step | How it works |
|---|---|
| Creation and deletion | They return once a majority of the origins have fsynced the bit to `sessions.sqlite3`, and have confirmed that they have not restarted since |
| A turn | It reads the bits from a majority. An expiry is stored on a majority before a caller learns of it, so an ended session never runs again |
| Batches | Each process sends its reads and writes to every origin together, and waits for a majority only. The interval between its batches is 1 ms for each process that uses the model's sessions |
| An origin restarts | It answers no read until it has copied from as many peers as its log needs, so an old or empty disk neither revives a deleted session nor loses an open one. It replaces a corrupt `sessions.sqlite3` by itself |
| An origin misses a write | It copies its peers' changes after 0.5 s, or later once that would exceed 1,000 blocks a second |
| Age | It follows each origin's boot clock, and the wall clock only across a reboot. A write that a paused origin reads late keeps its true age |

A session that expires without a deletion keeps its version, and counts in `status`, until its block ends: up to a sixteenth of its lifetime later, and at most 64 s.
A model has at most 1,000,000 blocks, each until 60 s after its end. Beyond that, creation is `overloaded`.

`python -m benchmarks.session_scale` runs 400,000 sessions a minute, with five turns each, from 128 clients against three origins that hold 24 million.
Measured in one run on loopback, on a shared Xeon virtual machine:

| Measure | Result |
|---|---|
| One origin | 0.38-0.42 cores of its log's loop; 34 MiB of memory; 37 MiB on disk |
| Median time of a creation, a turn's read and a deletion | 0.20, 0.09 and 0.35 s. With 32 clients, a quarter to a third of that |
| The slowest call while an origin is killed, paused, restarted or replaced | 0.53 s. None failed |

## Faults of the control plane

Each agent sends heartbeats to every origin's planner, and follows the first one that answers with a complete
roster. The interval is 0.5 s up to 750 hosts and grows in proportion, to 6.7 s at 10,000.
Activations, evictions and changes of admission are sent early; beyond 300 hosts, only to the planner that the agent follows.

| Fault | Effect |
|---|---|
| The allocator dies | Hosts follow the next origin, within 3.3 s at 10,000 hosts; it continues from the plans that they report |
| It hangs or is cut off | The same, after a heartbeat has gone unanswered for 2 s, or 0.5 ms per host beyond 4,000 hosts |
| A host or gateway cannot reach one origin | The origin that it follows relays its heartbeats and the versions that it waits for |
| A gateway cannot reach a version's holders, but the origins can | After 5 s, or 2 s if their agents are silent too, it reports them, and another holder gets the version |
| An origin restarts | Hosts return to it once its roster is within 2% of the other origins' |
| No origin answers | Hosts keep their parents and plan, and gateways their view. A request on a resident version that the plan omits starts after 1 s. Session calls get `not_ready` |
| Another cluster with the same secrets takes over an address | Its hosts, workers and origins are ignored. A gateway or `Client` follows the cluster that a majority of its origins reports, and routes nothing until it has reached one |
| An agent's connection closes | The host leaves the roster and the plan at once. Its children take its chunks from other sources until its zone's trees are rebuilt, at most once in 2 ms per host |
| An agent is silent | It leaves after 3 heartbeat intervals, and at least 3 s |
| A holder dies, drains, hangs for 5 s, or fails twice on its version | The requests resume on the version's other holders, or wait while another loads it |
| The origins are restored | Sessions end, and requests on lost versions abort |

## The archive on disks

An origin keeps no version in memory. It writes each chunk of an upload to a pack file as it arrives,
and forwards it from there. After a restart it reads only each pack's summary, and at once serves
every version and accepts deltas.

| The receiver holds | The origin sends |
|---|---|
| The upload's base | The stored payload, with `sendfile` |
| An older version with the same layout and chunk size | The deltas since then, joined, if they are shorter than the chunk and at most 200 |
| Nothing of use | The stored payload if it is no delta. Otherwise the chunk, rebuilt from a full copy and the deltas after it, and compared with its digest |

A relay joins deltas too, from a cache of 96 MiB or an eighth of the version. A host that misses more than
that during one download, about 25 updates of 1% for a large model, takes the chain from the origins, each of which
accepts 8 such hosts at a time. The others receive those chunks in full.

An origin stores deltas even while it lacks their base, but acknowledges them only once it has copied
that from its peers. If the base is damaged or lost, it takes the upload in full. It stores no encoded
payload but the one that the chunk table names. It rebuilds two chunks at a time, and a rebuilt chunk waits for its
receiver in a temporary file, or in memory if the disk has less than 256 MiB free.

## Its retention

`weightcast origin --archive-limit-bytes N` bounds the archive, for all models together. By default the archive grows only while
it is smaller than the free space of its file system. One origin therefore takes at most half of the
space, and three on one file system take three quarters. What other programs write later stops the
growth, but does not shrink the archive. An origin also leaves up to 256 MiB free for its log.

An origin drops its oldest versions when one more full version would not fit. It never drops:

- version v until `max_pin_seconds` after version v + 4 was published, so never the latest four;
- a version with a tag, or whose number is a multiple of `keep_every`;
- a full copy or delta that such a version is rebuilt from;
- the version of an evaluation, until 30 s after its last request or session has ended;
- a version that a request or `LocalVersions` pins on a host that the origins can reach;
- an upload whose entry is accepted, or is being proposed.

Before a gateway starts an evaluation's request, it stores a session of its own for the version on a majority of the origins, or
refuses the request with `not_ready`. So the version stays although hosts or the gateway are cut off and origins restart. If the gateway is killed,
it stays until `max_pin_seconds` after the last request began. A request sent straight to a worker has no session: only its host's reports keep its version, and they may miss a short one.

A starting origin drops no version until it has copied the other origins' sessions, and an upload that needs the space waits for that.
A new cluster on the same archive URL has no sessions, so it keeps its predecessor's pinned versions for `max_pin_seconds`.

If the protected versions and a new upload do not fit on a majority, `publish` raises `InsufficientSpaceError` and
nothing is published. An unfinished upload is removed 5 s after its publisher disconnects, and a
finished one that no entry names after `max_pin_seconds`, or earlier if another upload needs its space.

A version that was uploaded as deltas is rewritten as a full copy in the background, one chunk at a
time and once it has a successor. This happens every 32 versions, when its chain exceeds three times
its size, and after four changes of layout, provided that a dense upload would still fit.
After 12 changes of layout without such a copy, an origin takes the next one in full. Sparse deltas
stay beside the copy, for hosts that are catching up. Deltas that cover at most an eighth of an upload
are replaced by their content at once.

If a full version no longer fits, an origin rewrites the oldest version that it must keep, and drops
that version's bases, unless other versions that it must keep need them. While it does so, or repairs a pack, **the archive exceeds its limit by up to one version**, so leave
that much free on the file system.

| Resource, per origin | Need |
|---|---|
| Memory | 128 MiB for the chunks of all publisher ranks, a few more chunks of up to 16 MiB, and the index of an upload in progress. A dense upload of 512 MiB or more bypasses the page cache, and holds up to 256 MiB instead; hosts that are further behind get it at the disk's speed |
| Descriptors | A few per connection, whatever the number of files and versions |
| Archive, dense updates | size x (5 + `max_pin_seconds` / seconds between versions) |
| Archive, sparse updates | 3 x size + 64 deltas + (1.5 deltas + size / 32) x `max_pin_seconds` / seconds between versions. Add size / 4 for each of those versions that changes a file's size |
| Archive, in addition | The tagged versions and every Nth. Each old version that an evaluation has used within the last 30 s, with its bases, so a quick sweep needs space for all of its versions; more for a longer audit history |

## Its repair

| Fault | Response |
|---|---|
| Empty or outdated disk, missed upload | The origin copies the missing versions from its peers, head first, back to the oldest that a peer has and that fits, while it stores new uploads: at most 32 at a time, 3 of them dense. `/health` is 503 until it has all but an arriving head and those of the last 2 s |
| Corrupt payload or record | The receiver rejects the chunk and takes it from another origin. The origin rewrites the pack from the intact chunks of all. If each origin lacks another part of one chunk's chain, `fetch` waits up to 60 s for that repair |
| Corrupt chunk table | Taken from another origin. If all are corrupt, the majority for each byte is verified against the log entry |
| A pack whose digests differ from its log entry | Found within seconds of the commit or a restart, and rewritten from the peers |
| Corruption that no read reveals | Each origin reads its whole archive at 64 MiB/s, a minute after it starts and again 6 hours after each pass |
| One chunk is corrupt on every origin | Once a read or the scan finds it, origins copy in full the oldest affected version that a host still holds, which repairs the later ones. For the earlier ones, `fetch` fails and `audit` exits with status 3. The origins take the next upload in full |
| A publisher's delta does not rebuild | See below |
| Full disk | The origin drops its oldest unprotected versions, and does not count toward the majority if that is not enough. It refills them once there is space, and `/health` is 503 until then, or until you lower `--archive-limit-bytes`. Receivers take its share of the chunks from the others |
| Slow or stalled disk | The origin does not count toward the majority, and goes on writing |

### A delta that does not rebuild

Origins do not decode payloads before the commit. The publisher proves each one first, and commits only the hashes
that it has proved. A publisher of an earlier release could commit a wrong delta or compressed chunk. No host activates that version,
because each checks every rebuilt byte. No later version depends on it: a publisher downloads another's version, or has the archive
rebuild it, before it sends deltas against it.

- Hosts keep serving their version, and report the cause as `update_error`.
- `weightcast status` shows the origins as `invalid_head`, with the upload and the chunk.
- `fetch` fails with the cause: at once, or after about 2 s if a minority of the origins is down.
- The next publish repairs the fleet, because it has no deltas. The faulty version stays
  unreadable.

## A publish to storage

1. Every rank verifies its payloads against the chunk table and writes them as segments, 16 at a time.
2. Rank 0 writes the index, and a copy of it during the next step.
3. A majority of the origins finds the index and every object of the version's chain, and then accepts
   the entry. They read no payload.
4. An origin writes the entry to the storage. Only then do hosts and readers see the version, and `publish` returns.
   So a version number that any client has seen names the same weights in every later or restored cluster.

Each rank logs the time of each phase and its requests' latencies at level INFO, as `published`.

Hosts take a new version from the ranks, which need the fleet token for that, and from each other.
Apart from their scrub, origins read a chunk from the storage only for a host that asks: the roots of a zone's trees once the
publisher has closed, and per origin 8 stalled hosts and 64 reloads or `fetch` commands, one chunk at a
time each. Those reads run at the speed of the origins' links, so keep the publisher open;
`weightcast publish` closes at the commit. A restarted learner reads its own files straight from the
storage, and continues with deltas.

## Retention on storage

The same versions are protected, and the oldest others go when one more full version
would exceed `--archive-limit-bytes`. Give every origin the same value: the lowest applies. The default
is 16 times the version size or 256 GiB, whichever is more, and at most half of a directory's space.
What other programs write there stops the growth, but does not shrink the archive.
An origin asks a majority for the pins before each removal, so one that is cut off removes no version.
Protected versions may exceed the limit; it refuses no publish. A failed upload is removed once the
next one begins or, if it was complete, commits. An unfinished full copy is removed two uploads later.

When a full copy is due, the ranks write it from their memory, starting 3 s after the commit. If it is
still running, the next `publish` and `close` wait for it, and a `publish_async` waits after its commit.

## Ownership of the storage

One set of origin processes, a *generation*, owns the archive at a time. Origins that start without a running majority append a *claim* to the archived log.
It lists their processes, and is written only if its number is free, so the previous generation can commit nothing more.
An origin that joins a running cluster inherits its generation. Addresses play no part: a copy of the data directories is another generation, wherever it runs.

| The previous origins | The start waits | Version 5 and later wait | `revoke` of an earlier version |
|---|---|---|---|
| Are these origins, and a majority restarts cleanly on the same directories, without a reboot or a new container | No | As after any restart | As after any restart |
| All stopped cleanly, after their hosts | No | In a new cluster, no | In a new cluster, confirms |
| All stopped cleanly, before some host | No | One lease | Confirms after 16 minutes, or with `--previous-cluster-stopped` |
| Crashed, are paused or cut off, or are of a release that wrote no generations | 7 s | One lease and 5 s | Confirms only with `--previous-cluster-stopped` |

These waits use the longer of the two clusters' `--lease-seconds` and `--max-pin-seconds`. Once a start has been of the last kind, a later wait of one lease has the 5 s too.

During the 7 s, the starting origins watch the heartbeats that running origins write every 3 s. If one changes, `init` fails,
and a copy stays inactive. A refused copy takes over after 14 s without a heartbeat, so do not leave one running.
The watch does not count while the storage refuses writes. It only guards against a mistake: a takeover of a running cluster is safe.

Origins that have lost the archive grant no lease, remove nothing that their successor needs, and report 503 on `/health`. Reads of their log raise `ArchiveTakenOverError`.
There `publish`, `rollback` and `revoke` raise `PublisherFencedError`, or `ArchiveTakenOverError` if the successor is a copy. A commit in progress may raise `PublishOutcomeUnknownError` instead. They take the archive back
only from a copy, after a restart, and only if their log agrees with it.

Each origin checks the storage for a later claim once a second. It grants a lease or reports the head only if its last check began at most 5 s ago.
So origins that resume after a takeover grant nothing, and the successor outwaits every earlier lease.
A check that fails or takes 2 s counts too, so that an outage of the storage does not stop the fleet. Superseded origins that cannot read the storage therefore keep reporting their last head.
Until they can, and for one more lease, their hosts serve their last versions, under the right labels, however far the successor has advanced.

## Faults of the storage

| Fault | Result |
|---|---|
| Throttling, a cut upload, a lost reply | The request is repeated, as is one of the last that takes four times the median. No upload is multipart, so none leaves hidden parts |
| An outage during a publish | It waits and logs the cause, then raises `OperationTimeoutError`. After the origins have accepted the entry it raises `PublishOutcomeUnknownError`: retry with the same `request_id`. Until the storage has that entry, hosts serve the previous version, and reads of the log wait: `versions`, `rollback`, `revoke` and starting agents |
| An outage during `revoke` | It waits, then raises `OperationTimeoutError`. The version is revoked in this cluster, and the origins write that to the storage once they can |
| An outage at a publisher's first publish | It waits for its epoch, and fails at its timeout |
| An outage while an origin starts | The origin stays inactive. If a majority does, admission stops within a lease |
| An outage at any other time | Hosts keep serving and relaying. Reads through the origins wait; `fetch` and `audit` fail with the cause. `status` shows the origins as `storage_error`, with the cause |
| Wrong, expired or malformed credentials, a missing bucket, ranks or origins on different storage | `ConfigurationError` with the cause |
| A directory is unmounted | An outage for the processes that have used it, and `ConfigurationError` for new ones. Nothing is written under the mount point |
| A directory's file system stalls | An outage. `versions`, `fetch` and `audit` with `--archive-url` fail once a read has taken 20 s |
| A full storage | `InsufficientSpaceError`. Origins go on removing what the limit and failed uploads require. They remove up to 512 KiB of ballast to make space for a claim, an epoch, a revocation, a tag or the marker of a removal |
| A storage that refuses writes even without the ballast | A clean restart and removals still work. After a crash, a reboot, a new container or an upgrade from format 2, which has no ballast, origins stay inactive until you free 1 MiB outside the archive or raise the quota. They then start by themselves. Until a removing origin can write again, a rollback to a version before the latest four waits, and its error names the object to delete if that origin has stopped. If the origin restarts meanwhile, `rollback` refuses the versions that were then older than the latest four, and names the object to delete once no deletion can be in transit |
| A missing or corrupt log record | The origins write it again. Each checks its claim, the last record and 8 others after each commit, and every 10 s. If the last record is a lost claim, they append a new one |
| A missing, truncated or unreadable object, or changed bytes | See below |

## Damaged objects

Each payload is stored with the XOR of its 128 stripes, which adds 0.8% to its size. Every reader corrects damage within one stripe,
such as a changed byte, and logs `corrected a damaged payload`. An origin then rewrites the segment, and logs `rewrote a damaged segment`.

Other damage is never served. Before each sparse commit, the origins check that the chain's objects exist. They verify every
payload that they read, and each of them scrubs the storage, beginning at another part of each pack:

| Packs | Rate per origin | Pause before each pass |
|---|---|---|
| A head with deltas and its bases: first pass | 64 MiB/s | 10 s |
| The head and its bases | 8 MiB/s | 10 s |
| All others | 1 MiB/s | 60 s |

A read that fails twice with a server or I/O error, while other objects are readable, counts as damage too. Throttling and
timeouts do not. An origin that finds damage repairs it:

| Damage | Source |
|---|---|
| An index | The origin's memory, which holds the 96 that it has used last, or an upload's copy. A full copy's index follows from its upload's |
| A payload | The version's other pack, or a host that holds the version. Otherwise a full copy or a host of any later version of the chain, from which the origin subtracts the deltas |

If the head's chain is still damaged, the next publish stores a full copy before its commit, and the origins repair the earlier
versions from that. A read through the origins waits for a repair in progress. One with `--archive-url` fails until the repair
is done, and does not tell the origins: repeat it without that option.

**A chunk is lost if no such source exists**: no host holds its version any more, and the next version has replaced the chunk
instead of changing a part of it, has another layout, or does not exist. `fetch` then fails and `audit` exits with status 3, for
the versions that need the chunk. The same holds for an earlier release's upload whose lost index no origin has in memory. Nothing repairs an archive while no cluster runs on it.
