# Promises that the manual of 0.2.0 adds

Three model-run testers, who wrote none of the code, listed these from the manual before the fixes of [the second bug round](bug-round-2.md). They extend the promises of `4932f74`, and each list has its own IDs.

## The core

### History and allocator (retention.md)

- HIS-1. A host rebuilds and verifies an old version from its history without the origins; if the history lacks it or is damaged, it reads the archive. Damage never gives a wrong value (architecture.md).
- HIS-2. `--history-bytes` bounds the history; it takes no memory that three slots need, and drops a version soon after no request can pin it. A new or restarted host fetches it from other hosts.
- ALC-1. Training requests get holders first, then idle sessions, then evaluations. A wrong or missing plan never gives a wrong output.
- ALC-2. With too few holders, versions take turns; no request aborts for that reason before `max_pin_seconds`. (Replaces PIN-2.)
- ALC-3. `version_unavailable` only once three hosts failed to get or load the version, or after `--resume-timeout-seconds` without progress; a wait for a turn is progress.
- ALC-4. A version that gateway requests wait for takes a pinned slot after 10 s, so a direct request or hung worker cannot block it.
- ONE-1. A one-version worker serves the head within one deadline of the publish, a keeper within one deadline of its version's last request, even without the allocator.
- ONE-2. One deadline after a publish no new request gets an older version (unless loads are slow or fail); a keeper then refuses, and its `/health` is 503.
- ONE-3. A single worker takes turns between the head and old versions. Two slots suffice. An idle session keeps its version loaded for about 20 s, and a later turn waits for a load.
- ONE-4. With `--max-loaded-versions N` >= 2, a worker holds at most N - 1 old versions.

### Named models (models.md, guarantees.md)

- MOD-1. P1-P8 hold for each model separately; one model's failure on the origins does not stop the others.
- MOD-2. Once a named model's first publish has returned, no request that names it gets another model's weights (exception: a session of `default` on a cut-off gateway and host).
- MOD-3. A session or resume token works only on its own model. A request without `model` gets the session's model. An unknown name gets 404; a gateway that has not heard of a model answers 503.
- MOD-4. Names cannot differ only in case; at most 1,024 models. A new model starts with `init`'s settings.
- MOD-5. `--memory-limit-bytes` bounds all models; one that does not fit is not downloaded. At the archive's limit the largest model loses old versions first.

### Tags and settings (tags.md, archive.md)

- TAG-1. A version stays archived from the return of `tag` until `untag`. Tags and settings are linearizable.
- TAG-2. A tag works wherever a number does, except on a worker. When it moves, running requests and sessions keep their version.
- TAG-3. `keep_every` keeps each multiple; the archive never drops a kept version for its limit.
- TAG-4. A change of `max_pin_seconds` shortens no pin that has begun; open sessions keep their lifetime.
- TAG-5. An evaluation's version stays archived until 30 s after its last request or session.

### Sessions (http-api.md)

- SES-1. A session is valid on every gateway until deleted or its `lifetime_seconds` (at most `max_pin_seconds`) ends, and survives restarts of the origins.
- SES-2. Its end does not stop running requests. A deleted session produces no output.
- SES-3. Resumed requests and session turns wait instead of `overloaded`, ahead of new requests.

### Revocation (tags.md)

- REV-1. VER-5 holds for versions in a history, tagged versions, keepers and each named model, and concerns one number of one model.
- REV-2. `revoke` refuses the head and a version whose weights the head serves again; it succeeds only when every host has confirmed, is declared stopped, or was silent for `lease_seconds + max_pin_seconds`.

## Clients and connectors

### Publishing (publishing.md, python-api.md)

- PUB-17. `publish_async` first waits for the previous publish, raises for malformed input at once, and publishes the values that the tensors had during the call.
- PUB-18. With `trust_hosts=True` no host serves wrong bytes; only a holder of the fleet token can hide a fault that makes a version unreadable.
- PUB-19. `device_copy` (None, True, False) changes no published byte.
- PUB-20. What transformers changes during a load is no schema change; a `state_dict` may follow its directory.
- PUB-21. A publish that failed with any error but `PublishOutcomeUnknownError` never appears in the log. (guarantees.md)

### Quantization (quantization.md)

- QNT-1. `fp8-block` and `int8-channel` give a checkpoint, with `quantization_config`, that engines load like any other.
- QNT-2. A tensor's result depends only on its values, not on the device, the number of ranks or earlier versions. A block with an infinity or NaN gets a NaN scale.
- QNT-3. Only the listed matrices inside `layers.N` are quantized; everything else stays as it is. `keep_dtype` must cover all or none of what an engine fuses.
- QNT-4. `InvalidWeightsError` names an already quantized model, no matrix, a bad shape or fused experts; `--dry-run` runs these checks. A change of format needs `allow_schema_change`.

### Named models (models.md)

- MOD-1. Each model has its own versions, publisher, tags and settings; P1-P8 hold for each.
- MOD-2. Once a named model's first publish has returned, no request that names it gets another model's weights; an unknown name gets 404.
- MOD-3. A session or resume token works only on its own model.
- MOD-4. Names have 1-64 characters and cannot differ only in case; at most 1,024 models. If one model fails, the others continue.

### Adapters (adapters.md)

- LOR-1. Every output comes from one pair of an adapter version and a base version, and names both. P1, P2 and P6 hold for the pair.
- LOR-2. On one gateway the adapter version of new requests never decreases; it refuses them if the origins have not confirmed its version for 30 s. `min_weight_version` is certain.
- LOR-3. Sessions, `weight_version`, rollbacks and revocations refer to the adapter's versions. Revoking a base version ends the requests of every adapter on it.
- LOR-4. Plain LoRA, with `use_rslora`, `rank_pattern` and `alpha_pattern`, is applied as PEFT does on linear layers and the embedding (`lm_head`: not on vLLM). Anything else is refused at the publish, or ends only that adapter's requests with `invalid_request`.
- LOR-5. A base version stays archived while a current, recent or tagged adapter version needs it. The base's version may change between publishes, its model may not.
- LOR-6. Adding an adapter needs no change on any host. Beyond `--max-loaded-adapters` or `--adapter-cache-bytes`, adapters take turns or move.

### vLLM and SGLang (vllm.md, sglang.md)

- ENG-11. In reload mode an update writes the changed values and verifies every weight; logprobs equal a restarted server's. After a failed update the previous version serves.
- ENG-12. A version with other tensors, vocabulary, chat template or model settings is refused until the server restarts. `no update can reach`, `has read` and `has computed` errors have written nothing.
- ENG-13. Prefix caches never cross versions (or adapters); a restarted server yields no output until loaded again. A draft that is part of the version is updated.

### Your own engine (engines.md, python-api.md)

- OWN-1. Everything read before a successful `check()` was intact; `check` raises if the pin or the version is revoked, or after `max_pin_seconds` without a lease.
- OWN-2. `report_loaded_version` makes a process count in `wait_for_fleet`; an exited one stops counting at once; a paused one is not ready.
- OWN-3. `pin_old_version` pins a number or tag, rebuilding it if necessary, or raises a named error.
- OWN-4. `DeviceVersions` verifies every value before a pin gets it; `pin.tensors` never change while the pin is held.

### Audit (audit.md)

- AUD-6. A file may mix models and adapters in any order. An output of a revoked version (or base) gives status 1.
- AUD-7. The audit reports as invalid (2), not as verified or mismatched, GGUF, quantized versions, grammars, adapters for experts and adapter mode.

## The operator's tools

### Backup and restore (backup.md, guarantees.md)


- BAK-1. After `sync ADDRESS`, a copy of that stopped origin has every model, version, revocation, tag and setting that was confirmed before `sync` began.
- BAK-2. `restore` only reads the backup, verifies its copy, drops damaged versions, and refuses a damaged or revoked head. `restore` and `init` can be repeated after an interruption; `init` prints `Restored`.
- BAK-3. After a restore, each model's head is `--next-version` with the backup's newest (or the selected) content. No model publishes below it, even one that the backup lacks. No number is reused, and no worker goes backward.
- BAK-4. Skipped numbers name nothing (`audit` exits with 3). Agents, workers and gateways keep running and move to the new head. Requests on lost versions are aborted, every session has ended, and an earlier `Publisher` raises.
- BAK-5. `init --next-version` on a storage that has returned to a backup has the same effects, for every model.
- BAK-6. Changing the number of origins loses no version.
- BAK-7. Most origins on copied or empty directories stay inactive. A publisher or agent that has seen a lost version refuses.
- BAK-8. If most origins lose one model's directory, that model stops until a restore, and the others continue.

### Archive ownership (archive.md)


- OWN-1. A new cluster on a finished cluster's URL continues versions, request IDs, revocations, tags and settings, with any origin count; the first update is a delta.
- OWN-2. One set of origins commits at a time, and each later one gets all that earlier ones confirmed. Superseded origins grant no lease, and calls raise `ArchiveTakenOverError` or `PublisherFencedError`.
- OWN-3. `init` fails while the previous origins run. A copy stays inactive until the original has been silent for 14 s. The waits are those of the table in "Ownership".
- OWN-4. Everything is under `PREFIX/weightcast-archive/`. With an archive URL, the loss of every origin's disk loses no version or revocation.

### Tags and settings (tags.md, adapters.md, models.md)


- TAG-1. A version stays archived from the return of `tag` until `untag`. Tags and settings are linearizable.
- TAG-2. A tag works wherever a number does. When it moves, running requests and sessions keep their version. A model has up to 1,024 tags.
- TAG-3. The archive never drops a multiple of `keep_every`; on disks, `publish` raises `InsufficientSpaceError` instead.
- TAG-4. A base version stays archived while a current, recent or tagged adapter version needs it.
- TAG-5. An evaluation's version stays archived until 30 s after its last request or session.
- SET-1. `config set max_pin_seconds` shortens no pin that has begun; open sessions keep their lifetime. A new model starts with the values from `init`.
- MOD-1. Once a named model's first publish has returned, no request that names it gets another model's weights (one exception: a gateway and a host both cut off).

### Revocation (tags.md)


- REV-1. `revoke` succeeds only when each host has confirmed, timed out, or been declared with `--assume-stopped`; unknown hosts need `--previous-cluster-stopped`. Its error names the hosts and the option.
- REV-2. It refuses the head, and a version whose weights the head serves again. Revoking a base ends its adapters' requests.

### Upgrades (deployment.md, CHANGELOG.md, formats.md)


- UPG-1. Data of every release opens whole: versions with the same digests, backups, archives and open sessions. Servers start in any order without `init`, and the next publish can be a delta.
- UPG-2. Earlier releases refuse upgraded data; a copy from before the upgrade lets you go back. Processes with other protocol versions refuse each other by name.
