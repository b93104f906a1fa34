# Fixes before release 0.2.0

What each development release fixed, and what the fixes cost when they were made. Later changes have replaced some of these mechanisms.

## Protocol version 9

- `wait_for_fleet` on a ready fleet takes 6 ms instead of 60.
- A saturated host no longer misses a pacing deadline that is under 0.2 s away. With several versions a second, it could refuse requests about once a second.
- A worker that was keeping an old version when its agent restarted served nothing afterward, if the head could not load.
- A stopped origin exits within a second, also while its storage is unreachable.
- A version can have 16 TiB and 8,192 files, instead of 4 TiB and 4,096.
- Three origins carry 10,000 hosts and 400,000 sessions a minute; 2,500 hosts and 100,000 sessions used to saturate them.
- Origins handle sessions in batches, and hold 24 million or more instead of 4 million. With many gateway processes, each call takes longer.
- Requests leave a hung or cut-off host after 2 s instead of 4, and so also one that only pauses for that long. Those that cannot move still get 4 s.
- A gateway process keeps at most 2,048 unused links, and dials other workers on demand.
- Origins send a host each revocation once, and write snapshots of the archived log. Large fleets spread their lease renewals.
- `--server-adapters` applies `use_rslora`, `rank_pattern` and `alpha_pattern` on SGLang. A wrongly shaped factor is refused; vLLM padded it, and SGLang ended.
- A sparse publish proves its deltas with a linear checksum instead of a second rebuild, and `publish_async` sends while it compares. No stored format changes.
- If the publisher finds a wrong hash in its chunk table, it uploads the whole version again, instead of that chunk. If its comparison has lost a change, the publish fails with `ChecksumMismatchError` and commits nothing.
- Hosts read raw chunks straight into their slot, and patch and hash a sparse delta, or a chain of them, in one pass. Rebuilds from an object storage read ahead.
- Agents compile the kernels for versions from 128 MiB instead of 384, and keep 17 MiB for them instead of 95.
- With TLS, many streams no longer halve a process's rate.
- In reload mode, a worker with requests serves until its ranks have staged the next version.
- vLLM starts on E8M0 and FP4 tensors, and reloads on CPUs with AMX.
- An invalid `stop_regex`, or a chat that SGLang's template cannot render, gets status 400. It was retried on other workers.
- SGLang is refused where its speculative decoding is always greedy: on Intel GPUs, and on ROCm without rejection sampling.
- A worker retries a server that it has never reached every 4 s, instead of up to 30 s.
- `publish --watch` orders a marker from the future by its ctime or its first listing, also after a failed publish or a restart. If nothing proves which of several new checkpoints is the newest, it publishes none and logs what to do.
- The transformers engine and `audit` refuse a quantized checkpoint by name. They served fp8 weights that lacked their scales.
- Tensor subclasses that wrap a plain tensor, as in float8 training, can be published. A quantized subclass is refused by its type.
- The schema check follows transformers' loading rules, so the `state_dict` of a loaded model, such as BERT or T5, may follow its checkpoint, in `weightcast publish` too.
- `bench` refuses an empty or undecodable `@FILE` by name, and accepts a byte order mark and `#` comments.
- The extras `trl` and `verl` install `requests`, `fastapi` and `uvicorn`, which those packages import without declaring them.
- `weightcast restore` restores a backup under a new cluster identity. No version number is reused, and no worker goes backward. It also changes the number of origins.
- `init --archive-url URL --next-version N` does the same for an archive's storage that has returned to a backup.
- An agent or a `Publisher` stops, and names the command to run, if the log has lost an entry that it has seen.
- `audit` exits with 3 for an output of a version that a restore has lost.
- A replaced origin reads its peers' lease and host tables once, instead of twice for every 45 versions.
- `publisher_epoch` is the previous epoch plus 1, instead of a random increment, if the publisher's clock is behind.
- With an archive URL, a claim that lists the origins' processes decides who owns the archive, so a copy at the same addresses is fenced too.
- A publisher's epoch is on the storage before it is granted. A first publish therefore waits through an outage of the storage.
- `revoke --assume-stopped HOST` and `--previous-cluster-stopped` (`assume_stopped`, `previous_cluster_stopped` in Python) declare what `revoke` cannot know. Its error gives the command.
- `init` on the archive of a cluster that stopped cleanly no longer takes 7 s. After a cluster that left hosts or crashed, version 5 or later waits one lease, and 5 s more after a crash; up to three versions used to pass.
- With an archive URL, a restart after a crash of a majority of the origins takes 7 s longer.
- With an archive URL, each origin reads the storage once a second.
- Calls to a cluster that its copy has superseded, reads of its log included, raise `ArchiveTakenOverError`, a `ConfigurationError`, at once.
- The archive keeps an evaluation's version although its host or gateway is cut off and the origins restart.
- With an archive URL, a rollback can no longer commit a version whose deletion has timed out or was interrupted, even if a proxy repeats a write. It could lose the new head.
- With an archive URL, publishing resumes at once after a restart with a long history, and a paused origin catches up.
- A closed `Publisher` with an archive URL releases its threads and caches.
- int8 W8A8 models serve correctly in vLLM's reload mode, and the test at the start compares layer outputs as well as parameters.
- A separate draft model of vLLM loads its own checkpoint, not the target's tensors.
- Token IDs are checked against the vocabulary before they reach an external server.
- `audit` reports an external output as invalid, not mismatched, if rounding to bfloat16 explains its difference.
- A server that computes NaN fails its load with a message that names NaN.
- `version_unavailable` names the agent that failed to get the version, and its error.
- One allocator replaces the three planners. It paces updates by the prefill that hand-offs cost, so fast reloads no longer lower throughput.
- Old versions that outnumber the slots or workers take turns instead of aborting, also on a single worker and with `--max-resident-versions 2`.
- Gateways send new requests only to workers with the newest version from 25 s after its publish.
- `status --json`: `retained_versions` and `retaining_host_count` are the plan's slot versions. Each worker has `loads`.
- A host rebuilds any recent version from its own undo log, without the archive or the origins. Rollbacks use it too.
- A new or restarted host fetches its undo log from its relay parents, in the background.
- A host whose engines all copy their weights allocates two slots, and a third only while it needs one.
- A `LocalVersions` process gets its early eviction notice whenever the next download has no slot, whether or not another host has the version. From then on that version takes no new pin on the host.
- New agent metrics: `history_bytes`, `history_oldest_version`, `rebuilds_total`. `reloads_total` counts rebuilds too.
- Without a plan, a worker that holds one version starts its reload early enough to give requests the whole `--reload-drain-seconds`.
- A worker's first load is abandoned for a newer version after 150 s. One slow load no longer delays later updates.
- Hand-offs are spread evenly by tokens instead of by requests.
- A replica keeps P3 whichever leader the origins name, and no longer stays down after a restart of the origins while its hosts lack the head.

## Protocol versions 5 to 8

Lost data:

| Bug | Cost of the fix |
|---|---|
| With an archive URL, a storage outage, a new cluster or a restore could give a served version's number to other weights, or serve an old head | A version is visible one storage write later. An origin that starts during an outage stays inactive until it ends |
| A changed byte or lost object on storage lost up to 32 versions. Origins now scrub it, and repair it from hosts and full copies | Each origin reads a chain once at 64 MiB/s, then at most 9 MiB/s, which a provider may bill |
| A chunk that was corrupt on every origin lost versions that hosts still held | |
| An undecodable delta could be acknowledged. The publisher now proves every payload before the commit | About 0.6 CPU-seconds per GB before the commit. With all fixes, a sparse update of 2 GiB takes 0.99 s instead of 0.39 s, in separate runs. With those up to protocol version 5, one of 256 MiB on 32 hosts took 0.51 s instead of 0.44 s (medians) |
| Full disks or silent peers, one after another, lost archived versions while `/health` was 200 | Origins poll each other twice a second. `/health` is 503 until the redundancy is back, and after 3 s without a majority |
| A disk from before a restore forked the log, and another cluster's directory ended the protection of versions | Such an origin stays inactive |
| The archive dropped versions that evaluations pinned, also after a restart | They need space |
| The archive dropped an evaluation's version after a restore, after a restart during which its age protection ended, between short requests, and while its host was cut off | Versions that were evaluated in the last 30 s need space, so a sweep over many can make a publish raise `InsufficientSpaceError`. An origin removes no version for about 2 s after its start. A host that dies during an evaluation keeps that version archived for `max_pin_seconds`. An agent that has reported an evaluation takes up to 2 s longer to stop |
| A changed byte on storage lost a version that no host held. Segments now end with parity, from which origins rewrite a damaged one | Archive format 2. 0.8% more storage, and about 0.13 CPU-seconds per GB in the learner |
| A revocation could miss the storage, be confirmed by a superseded cluster or a replacement host, or be passed by a waiting rollback | `revoke` waits through a storage outage, and after a host's reboot as after its removal |
| A backup that was restored at other addresses used a running cluster's archive URL | The first start after a change of the origin list takes 7 s longer |
| Origins that resumed after a restore at other addresses removed pinned versions, and a refused copy replaced one stopped origin | One more storage read for each heartbeat and publish |
| A refused copy ignored the original's leases after its restart, and a copy on a full storage fenced the running cluster | On a full storage, origins at new addresses stay inactive until you free some space, unless they stopped cleanly on the same directories and machines |
| A damaged chunk on storage was not repaired after a rollback or an earlier repair, nor were consecutive log records with a claim | A repaired delta takes two chunks |
| A backup could name a head whose weights it lacked | Such a backup ends one version earlier |
| A rollback could commit after its version's revocation was confirmed | Two more durable rounds for each `revoke` |
| The hosts of an archive's previous cluster served revoked and outdated versions | If it had hosts, the fourth version after their oldest waits until `--lease-seconds` after `init`, and `revoke` of its versions cannot confirm for 16 minutes. A superseded cluster stops admitting |
| After a rollback, a full storage never recovered, and a compaction that freed nothing stopped publishing | |
| `/health` was 200 before a refilling origin had saved the sessions, and 503 for versions that retention had dropped. Commands on a superseded cluster timed out instead of failing, and a disk error could log a traceback | |
| A paused origin revived deleted and expired sessions, and one with a briefly full disk never saved those of that time | One more round trip to create a session. `/health` is 503 until they are saved |
| An origin removed foreign files beside a corrupt session file. A second Slurm job overwrote the first one's secrets | |
| A rollback, a revocation or a new learner could put a head without weights into a slow origin's backup | If that origin is needed for a majority, `rollback` and `revoke` wait until it has the head's weights. Its `/health` is 503 while a revocation waits for them |
| An unmounted directory archive was created again under its mount point, and publishes and revocations there were confirmed | `--archive-url` refuses a directory without an archive |
| An upload was lost with its index if no origin had that in memory | One more object for each version |
| `fetch` and `audit` with `--archive-url` ignored the copy of a missing or empty index | One more listing for a version that is no longer archived |
| At its limit, an origin that had missed two commits could drop its copy of the first | Until it catches up, it can refuse an upload for space |
| A backup could lack a revocation that was confirmed just before it | `revoke` takes 3 s longer while an origin is down |

Wrong answers:

| Bug | Cost of the fix |
|---|---|
| After an `init` that stopped while it imported an archive, the next cluster did not wait for the earlier cluster's hosts | |
| After a crash of all origins, a cluster with a shorter `--lease-seconds` or `--max-pin-seconds` than its archive's earlier one stopped waiting for that one's hosts too soon | The downtime does not count toward that wait |
| Two clusters with the same secrets mixed when one reused an address | A gateway or `Client` routes nothing until it has reached a majority of origins |
| A repeated `request_id`, as at each restart of `--watch`, fenced no older learner. `--watch` published copies of old checkpoints | One more pass over each checkpoint |
| `dtype` and `partition_count` merged unrelated files, ranks exchanged the shards of DTensors, and torn or truncated files were published | A path is read twice |
| A rank reported a definite failure for a committed publish | One more exchange between ranks |
| Saved leases outlived their release or a disk's rollback. Deleting `leases` is no longer necessary | A publish waits `--lease-seconds` after a majority of origins reboots or gets new containers |
| A revoked version kept running on `LocalVersions`, and on a worker without a free descriptor | Requests end while the `admission` file is unreadable |
| A pin could read another version after its agent's directory was replaced | One `stat` for each check |
| An engine kept a copy of changed slot bytes | One checksum pass before a copied version's eviction |
| `Client` resumed on messages that the caller had changed, a chat on another rendering, and an output after `length` with repeated text | After a lost gateway, another rendering gives `not_resumable` |
| A pin did not age between gateways on different machines, and OpenAI's client silently repeated a request on another version | Resume tokens are about 65 characters longer |
| A stream that came from or resumed on a worker directly, or in an outage of the origins, outlived `max_pin_seconds` on another machine | Each agent reads the origins' clocks once a minute |
| An interrupted `fetch --overwrite` left files of two versions, and it widened ACLs | Files can be missing instead. `fetch` waits for fsync |
| `audit` passed streams with missing or contradictory events, and rejected float32 outputs and the result of OpenAI's stream helper | |
| vLLM applied part of an adapter, dropped `reasoning_content`, kept old named chat templates, corrupted resumed texts and ran past stop strings | A `/detokenize` request for each new token that ends a merged event |
| llama.cpp's samples were biased against characters of several tokens, and ran past stop strings | Each server's vocabulary is read once |
| llama.cpp failed outputs that are not valid UTF-8, and sampling them again biased the result | A request without logprobs is as slow as one with them: 15 ms more for each token with a vocabulary of 150,000 |
| vLLM served a missing buffer's initial value, and kept the first version's attention sinks after a reload | See the upgrade steps |
| `audit` scored recurrent models wrongly or not at all after 512 tokens. Adapters of `q_a_proj` and `kv_a_proj_with_mqa` were refused | For such a model, the audit's time grows with the square of the length |
| A string argument behind a `$ref` to `#/properties` became a number | |
| LongRoPE models had wrong logprobs past their original length, and malformed tool calls had wrong arguments | |
| vLLM ignored an adapter's `kv_b_proj`, and gave short LongRoPE sequences the long factors. A fetched `base_model.json` bound a new adapter to the old base | See the upgrade steps |
| A chat with reordered keys resumed on another prompt | It gets `invalid_resume_token` |
| `audit` rejected long LongRoPE outputs, a string enum's tool argument became a number, and `--watch` published an adapter without weights | |
| vLLM applied half of a `k_proj` adapter on Gemma 4, and none of an embedding adapter without the model's prefix | Such adapters are refused |
| Under load, a stop string ended an output before `min_tokens`. On vLLM, `stop` added the text of an EOS token that is not special | A few calls of `/detokenize` per request with `stop` |
| The tokens that llama.cpp omits could break `top_k`, or contradict later logprobs | More requests where several sequences fit |
| `audit` called correct vLLM chats with tools mismatched | See the upgrade steps |
| TRL published another policy if an adapter trained a tied embedding or output head | Such a version also has `lm_head.weight`. To continue on a cluster whose head lacks it, first publish the model untied, with `allow_schema_change` |
| TRL published no embedding for an adapter with `trainable_token_indices` | Such an adapter is refused |
| `--watch` published a copy of the last published checkpoint instead of newer ones, and a refreshed copy of an old one | A rewritten checkpoint is ignored if an earlier one had the same weights |
| After a restart, `--watch` published the copy of a skipped checkpoint. A skipped checkpoint could block those of a mostly frozen model | A version after skipped checkpoints has the metadata `skipped_checkpoint_fingerprints` |
| `--watch` published the copy of a checkpoint that was rolled back, or was just being deleted | |
| A rollback with the request ID of its version's publish succeeded and appended nothing, as did a publish with a rollback's ID | Both raise `RequestConflictError` |
| Rows were permuted on a device mesh whose ranks do not ascend | Each rank of such a mesh holds its redistributed tensors whole |
| The arguments of a tool with a top-level `$ref` became strings | |
| Two fetches into one directory overwrote each other | The second waits for the first, if the file system has `flock` |
| Logs, `/health` and `status` could quote the API key, or a storage's session token and key ID | Less detail on malformed requests |
| After a restore at other addresses, an entry that the original origins were still writing was published | Two small objects per origin and takeover |
| After a restore that lost two learners' epochs, or that of one without a commit, the survivor fenced a new learner whose clock was behind | Two more round trips in a publisher's first publish |
| Paused origins that had lost their archive granted one more lease, and a new cluster missed a host whose first lease was under 3 s old | With an archive URL, a first lease waits up to 1.5 s for the storage. After an origin's pause, leases last at most 5 s until it has read the storage |
| A new cluster did not wait for the previous one's lagging host, if that got its lease after the last heartbeat or after a pause of its origins | With an archive URL, a lease on an older version than all others waits up to 1.5 s for the storage |
| A backup at the same addresses in another network shared its running original's archive | With an archive URL, a majority of origins that starts after a reboot or on other directories needs 7 s more |
| After a restore, a new learner could share the survivor's epoch, so that neither was fenced | Protocol 8 and log format 5 |
| A disk from before a restore brought back abandoned versions if an origin was down while they were published | None |
| A session or a request that a paused gateway had begun outlived its version's protection in the archive | The pause counts toward `max_pin_seconds` |
| With an archive URL, a restore let a learner publish again that a repeated `request_id` had fenced | A publisher's first publish waits for one heartbeat to the storage, or a few seconds if that is slow |
| A backup that ran this release shared the archive of its running original of an earlier release | The first start on an earlier release's archive URL takes 7 s longer |
| Engines and `audit` applied a `sliding_window` that the learner's architecture ignores, and vLLM another LongRoPE scale | See the upgrade steps. `audit` rejects those earlier outputs |
| With `--allow-unverified-reload`, vLLM still kept the first version's attention sinks | A version that changes them is refused |
| llama.cpp ignored a grammar that it could not parse and a message's `reasoning`, and overflowed at a tiny temperature. vLLM and SGLang ignored nested keys | On llama.cpp, one more token for each new grammar |
| llama.cpp's outputs were biased against EOS inside a character | One more token for each load |
| llama.cpp dropped `logit_bias` keys beyond its vocabulary | Such a request gets 400 |
| TRL rounded a float32 module that the checkpoint renames | See the upgrade steps |
| vLLM replaced malformed tool arguments in a chat's history with `{}`, and llama.cpp answered `worker_lost` | Such a chat gets 400 |
| A pin did not age between running gateways across a reboot of the origins | |
| A disk from before a restore brought back its versions if another origin restarted with it | At most one more fsync on each origin after a publish |
| After a restore, a learner with a slow clock fenced a surviving one only at its first commit. A restored copy took a new cluster's claim for its own | |
| A host never noticed a change of its memory that kept the XXH3 checksum. It now checks with BLAKE3 too | The background check uses 0.3% of a core instead of 0.2%. Evicting a version that an engine has copied takes 0.15 more CPU-seconds per GiB |
| Hosts, `fetch`, `audit` and the writers of a full copy accepted a rebuilt chunk whose change kept the XXH3 checksum | BLAKE3 adds 0.15-0.3 CPU-seconds per GiB of a sparse or compressed update. On a saturated host, a sparse update of 256 MiB takes 7.9 s instead of 4.4 s, and P7's size limit for sparse updates falls from about 1 to 0.75 GiB per core (extrapolated) |
| `wait_for_fleet` omitted a host whose connection had just been reset | A host that stops just before the call, without the version, delays it by 3 s |
| A lagging standby became a replica's leader, and lowered its version | The replica serves nothing until its leader returns or the standby catches up |
| A lagging standby could lower its replica's version if the leader admitted a version and died between two reports of its agent | The standby needs the version that the leader's host reports with the death |
| Adapter mode accepted a base model with other RoPE settings | Adapters of earlier releases stay unchecked. Publish them again without their `base_model.json` |
| The schema check missed a lost chat template or `generation_config.json` | See the upgrade steps |
| After a watcher's restart, a marker from the future hid a waiting checkpoint, or published an older one | |
| A restarted watcher skipped the checkpoints of its outage if the last published one had a marker from the future | |
| `--watch` ignored a checkpoint that was written during the publish of one with a marker from the future | A version with such a marker has the metadata `checkpoint_listed_unix_ns` |
| With `use_sliding_window: false`, a server with another `sliding_window` was accepted for architectures that ignore that flag | |
| The schema check missed a lost template file beside a null or unused `chat_template` field | |
| With `--max-loaded-versions 1`, the transformers engine's float32 outputs could differ from other workers' and fail the audit | |
| With mixed `layer_types`, vLLM gave wrong logprobs for Qwen3 and Ministral3, and the transformers engine and `audit` failed for models with one window | See the upgrade steps |
| On vLLM, a grammar ended outputs before `min_tokens`, and with `ignore_eos` unconstrained text followed it | See the upgrade steps |
| `audit` passed records that lacked their tool calls, or a part of their alternatives or prompt logprobs | A record may omit such logprobs only as a whole |

Hangs, outages and aborts:

| Bug | Cost of the fix |
|---|---|
| `close()` deadlocked with torch 2.6, in a signal handler and after Ctrl-C. An exception disabled a `DistributedPublisher`, and with torch 2.6 a hung rank blocked the others | One more thread, and two more exchanges between ranks |
| Publishes ignored their timeout on storage, or stopped after `chdir` under TLS. `train()` in TRL hung after a failed sync | 128 MiB per rank during a full copy |
| Publishing stopped after a rolling restart, retries of a timed-out publish, a full storage, a power loss, a damaged head, 200 changes of layout, or an earlier learner's fast clock | On a full storage, rollbacks to old versions wait. After 12 changes of layout an upload is full |
| A distant origin prevented `init` and recovery. Malformed credentials, errors in maintenance and extreme options ended a server | Three options have a maximum of 2^31 |
| `versions`, `fetch` and `audit` hung on a stalled `file://` archive | They fail if one read takes 20 s |
| Origins could remove no version that a learner had stored as root in a `file://` archive | In an existing archive, run `chown -R` once |
| A cluster that stopped during a removal blocked the next cluster's rollbacks to every version that it had planned to remove | Two more storage requests for each removed pack |
| A gateway's memory had no limit. It is now half of what is available, or `--max-request-memory-bytes` | The new abort `memory_limit_exceeded`. The limit counts estimates: one gateway reached twice that |
| A drain truncated responses, slow readers were reset, and a dead gateway process was not replaced | A client that does not read can delay an exit until the drain timeout |
| `train()` in TRL hung after a rollback by more than `max_staleness` syncs | It fails after `vllm_server_timeout` |
| Ctrl-C disabled a `DistributedPublisher` | After the exchange in progress, it waits up to 5 s for the other ranks. One more exchange per batch of shards. An error in a call that has redistributed a `DTensor` closes it |
| A rank whose mapping omitted a `DTensor` blocked the others beyond `timeout_seconds` | One more exchange between ranks |
| A rollback to a version that only a minority of origins archived could block the log | It is refused: `fetch` that version and publish it |
| `train()` in TRL hung while the fleet could not load its versions | See the upgrade steps |
| A gateway refused its first session after a new `init`, and aborted requests on a refusal that was up to 1 s old | |
| PEFT's adapter of fused experts was refused | |
| A gateway's new process failed to start while the TLS files were being renewed | |
| At `--max-loaded-versions`, a gateway's request on one old version waited for as long as a direct request ran on another | The direct request ends with `version_evicted` after `--reload-drain-seconds` |
| A host whose engine could load nothing was an old version's only retainer, so requests aborted | A server that exits once can cause an unnecessary reload |
| `wait_for_fleet` returned early if a host lost its link to one origin | A host that stops during the call delays it by about 3 s |
| A hung worker's finished requests occupied a healthy host's slot | When its host needs a slot, that worker's versions rank just above unused ones |
| After a briefly full file system, a host retried no reload until its next update | A full host logs a failed reload every 5 s |
| A `LocalVersions` pin on a host without workers took a slot on another host | |
| A host that served the head but could not load an old version stayed its only retainer | After two failures, its next attempt is about 5 s later |
| At `--max-loaded-versions`, a publish aborted requests that cannot move although another version's could | A replay may start again |
| Requests aborted although the fleet had a slot: during slow reloads and storage outages, behind new work, with a hung holder, an unloadable head, `--max-loaded-versions`, other `engine_parameters`, corrupt packets or a failed link to one origin | Requests wait longer. Old versions take turns in an engine at its limit, which may refuse new requests during a load. A direct request that blocks a reload is evicted after 10 s |
| A request aborted if its gateway alone could not reach its version's holders | The version takes a slot or keeper on each side of the cut |
| Eight failed loads on one host aborted a request | If no worker can load its version, it can wait for the resume timeout |
| `ReplicaPin.check()` could raise `RequestRefusedError` for a revoked pin | |
| An eviction that was no longer needed went on. An engine's unexpected error closed the gateway's link | |
| Workers that hold one version stayed old for direct groups and idle sessions, and could all become keepers | After at most 20 s of idleness, a session's next turn waits for a load |
| A replica's standby did not take over, or preempted a working leader. `ReplicaVersions` starved behind a slow member | |
| Requests on llama.cpp aborted with a grammar or a full context | After an overflow, fewer run at once |
| A worker stopped serving at its descriptor limit, or when its agent restarted under an unloadable head. So did `LocalVersions` in a forked child. Damaged or deleted runtime files were not repaired | An agent's start waits up to 1 s for its workers |
| A forked child released its parent's pins, or kept them after the parent's death, and hung in `ReplicaVersions` | An inherited pin holds its slot only while the parent's does |
| Requests on old versions never ran if loads outlasted the publish interval, or if several one-version workers shared a host | A host's download can wait for an engine's load |
| A former keeper, or a whole fleet that publishes outpaced, loaded versions without serving any. An idle keeper missed P4 with loads of 22.4 to 28.8 s | With such loads, an idle session loses its keeper after 1 s |
| A request with an unsupported field could end a worker whose external server was loading. A host without space blocked a reload that another host could do | |
| Reloads that failed slowly were repeated without end. A replica's member that stayed too far behind was not replaced | A host retries a failed reload later, by three times its duration |
| A worker that was too far behind started requests with `weight_version` | They wait for another host's slot, and get 410 at the resume timeout without one |
| `cluster up` left an empty file in `/dev/shm` for each origin that had been stopped | |
| No healthy host reloaded a version if its only holder had no lease, two hosts' downloads stalled, or three hosts had no space | If no host has space, a request aborts only at the resume timeout |
| Transformers workers that shared a memory limit and loaded at once could exceed it | Near the limit, their loads take turns |
| A version above the machine's memory was not refused, and one above the file system evicted the others | |
| Updates took peaks of CPU time on saturated hosts, were not paced without CPU counters, and waited for allocators of low priority | Updates on such hosts take 1 to 2 s longer; without counters, up to 20 s |
| Slot allocation caused peaks of CPU time on saturated hosts | Twice as many allocation calls. A paced update ends up to 0.4 s later |
| `weightcast vllm` could keep running after SIGTERM | A vLLM that you start yourself needs `--middleware weightcast.engines.vllm_plugin.shutdown.StoppedEngineMiddleware` |
| A cluster could revoke only 256 versions, now 4,096. `fetch` failed just after a restart of the origins. `find_versions` missed `1e-6`. Fields without effect, such as `bad_words: []`, got 400 | |
| A `DTensor` with a strided shard on an outer mesh dimension was refused, and an uneven one raised `AssertionError` with torch 2.6 | Each rank holds such a tensor whole during the call |
| With an archive URL, one rank's slow link kept hosts from a committed version for over 30 s | From 10 s into a download, the origins read the storage and send chunks too |
| Nothing ran on conda-forge's Python. A split GGUF or `pytorch_model` checkpoint could be published without a shard | |
| Reload mode refused a configuration of Qwen2.5 or Gemma 3 that a later transformers had saved again | |
| A publish advanced the default generator of `random`, differently on each rank | |
| `wait_for_fleet` and a TRL run failed while an external server was starting | With a wrong `--server-url`, they fail at their timeout |
| A session call, or a request with `weight_version`, failed on a healthy cluster if the caller's event loop, or the gateway, paused for 4 s | |
| An origin took 20 s to stop while its storage stalled. After SIGKILL, `cluster up` left empty files in `/dev/shm` | |
| Repeating an interrupted `init` on an existing archive reported lost logs. After `cluster up --archive-url`, the next cluster's fourth publish waited for a lease | |
| Eight idle workers that could not run a request hid those that could. An evaluation of an unloadable head outlasted the resume timeout | A worker's third attempt to load a version no longer extends that timeout |
| An engine's unexpected error hung a queued request, or failed a version that had just loaded. vLLM was refused for LongRoPE with equal factors | |
| A request with a penalty did not resume on llama.cpp | |
| After an upgrade, or `init` on an existing archive, publishes could fail for space until `max_pin_seconds` | The upgrade dates versions by a wall clock, once. With an archive URL, each origin writes one more object after a publish |
| `revoke` could not confirm for 16 minutes after a host was shut down or rebooted | Stop a host's workers before its agent, as the files in `deploy/` do |
| After Ctrl-C of `cluster up --archive-url`, or a finished Slurm job, the next cluster's `revoke` of an imported version could not confirm for 16 minutes | Both stop their workers first. Ctrl-C takes up to 15 s; copy the batch script again |
| A rollback to a version that was damaged on storage timed out with an unknown outcome. A stalled directory archive stopped every thread of a new learner or origin | |
| Nothing reported a stalled disk or directory archive, or a storage without space for a version. `storage_error` lapsed while writes failed. A rollback raised `archive_first_version`. No alert covered a hung origin, failing writes of the log or the sessions, `client_timeout` or `memory_limit_exceeded` | An origin is unhealthy while such a write has taken 30 s |
| A host on a slow link caught up late, because obsolete chunks shared its link | A relay closes a link that is still sending from a refilled slot |
| A replica's standby replaced a live leader whose agent restarted, became a keeper, or blocked `wait_for_fleet`. A change of the planning origin ended a replica's pins | A standby takes over 10 s later if only the leader's agent is lost |
| Requests on an old version aborted behind a direct request, a hung idle worker, a rollback to that version, or unreachable hosts with other `engine_parameters` | |
| A request waited without end for a reload that always failed after its download, or that each publish cancelled | A host's fourth attempt during one request's wait must pass the failed or cancelled ones within the resume timeout |
| `WeightcastNoWorkerAdmits` fired for a healthy fleet of `LocalVersions` processes, and `WeightcastHostsLag` and `WeightcastEnginesFail` for a replica's standbys | Redeploy `alerts.yaml` |
| An evaluation on hosts with other `engine_parameters` kept the only reachable slot from a training session's turn | That evaluation waits, and can end at the resume timeout |
| A replica's standby did not replace a leader that its members could not reach, or whose host was more than 3 versions behind | Replacing a lagging leader ends the replica's pins |
| A reload started again when the planning origin hung or was cut off | |
| While one replica waited for its standby, no request in the fleet was refused for lack of a slot | |
| A lagging standby lowered its replica's version after the planning origin had restarted or lost the leader's host, or with `ReplicaVersions` | A standby then needs the head first, so a takeover waits for its download |
| An evaluation aborted behind a `LocalVersions` pin on one host of a replica, although another replica was idle | |
| A running evaluation kept a gateway's only reachable worker or slot from training | That evaluation waits, and can end at the resume timeout |
| Each crash of a model doubled its retry delay, up to 30 s, however long it had served | |
| `rollback` called a version "no longer archived" while origins refilled it | Meanwhile, a rollback to a dropped version waits too |
| An agent's `/metrics`, its liveness probe, answered 404 while it verified its stored versions | It has only the process's metrics during that time |
| P7: CPU time that an agent took from saturating inference raised its own allowance | After inference ends, full speed can resume 0.25 s later |
| An agent kept deltas that no chain could use until its cache was full | After a rollback or reload of an evicted version, it relays that version's chunks raw |
| Aborted groups ended a TRL run on a small data set | |
| A grammar with reversed bounds, such as `{5,2}`, blocked llama.cpp and exhausted its memory. A pattern with an unmatched `]` or `}` got no answer | Such a request gets 400 |
| SGLang's `response_format` with `schema` beside `type` got 400 | |
| A rank whose generator omitted a redistributed `DTensor`, or hung, blocked the others beyond `timeout_seconds` | One exchange between the ranks for each such item of a generator. On a loaded machine, a generator with 300 of them took 3.9-8.1 s, against 0.9-2.9 s before |
| A publish that dropped `generation_config.json` did not wait through a storage outage | |
| A grammar that crashes llama.cpp was retried 8 times on the same workers | It gets 400 at its second crash of one worker's server |
| A transformers worker's load waited for a forward pass of every admitted request | |
| A transformers worker that replayed a request for over 120 s counted as stalled | |

## Protocol versions 3 and 4

- A transformers worker was killed at its memory limit while it copied the weights. It now refuses the load.
- A payload that was damaged in the learner could make later versions unreadable.
- Origins and hosts never caught up if a full copy took longer than the publish interval.
- Hosts waited for the slowest origin, and a host that caught up to a sparse version downloaded up to 1.8 copies.
- A full archive could refuse publishes for good. Its compaction may exceed
  `--archive-limit-bytes` by one version while it runs.
- Wrong weights could be served under a version's name: after a restore of the origins, from files left
  in a slot, and by engines that loaded only part of a checkpoint.
- A slow or failed load no longer stops a worker. It serves the previous version, up to 3 behind, and
  `status` names the cause of each outage.
- In containers, agents and learners were killed at a memory limit, agents exited at
  a thread limit, and engines failed with a read-only or long temporary directory. An agent now recreates deleted runtime files.
- Networks with IPv6-only names, slow DNS or a NAT's idle timeout failed, as did
  `DistributedPublisher` on hosts whose names resolve to loopback. `status` now reports unreachable relays.
- `close()` in a signal handler deadlocked the learner, and SIGPIPE could end it.
- On vLLM's CPU build, a reloaded mixture of experts gave wrong outputs.
- Pacing did not see external servers' processes or cgroup quotas.
- Reading a revoked version could raise SIGBUS on a nearly full tmpfs.
- A clean restart of the origins blocked publishing for 60 s.
- A worker that restarted under an unloadable head served nothing.
- A dead host delayed a fast learner for up to 60 s.
- A CPU-bound upload was taken for a slow link and compressed.
- The publisher changed the learner's switch interval and heap settings.
- A deleted session could run again after an origin restarted with an old or empty disk.
- A requeued Slurm job could not start, and `sbatch --signal` ended its servers. A stopping gateway pod refused requests.
- The default archive limit could fill a shared file system.
