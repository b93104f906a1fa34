# Journal

One entry per design decision: the problem, the options with their numbers, the failures, the choice.
[`bugs/`](bugs) has one file per bug: who found it, how it showed, its cause, the fix and its test.

| Area | Entries |
|---|---|
| Publishing | [The publisher](publisher.md), [its inputs](publisher-inputs.md), [casting](cast.md), [the order of watched checkpoints](checkpoint-order.md), [comparing schemas](loaded-schema.md), [failed publishes](publish-failures.md), [framework adapters](framework-adapters.md), [the delta codec](delta-codec.md), [the sparse path](sparse-path.md), [the linear proof](linear-proof.md), [fewer instructions for a sparse update](sparse-speed.md), [a checksum for GPUs](gpu-checksum.md), [a learner on a device](device-learner.md), [quantizing on publish](quantization.md) |
| Origins | [The manifest log](manifest-log.md), [leases](leases.md), [declared restores](declared-restore.md), [who owns an archive](archive-claims.md), [the archive's pins](archive-pins.md), [control over versions](version-control.md), [the archive and the audit](archive.md), [the archive on existing storage](object-archive.md), [proving a delta's base](base-proof.md), [catching up](catching-up.md), [the control plane at 10,000 hosts](control-plane-scale.md), [its limits](limits-hosts.md), [long histories](long-histories.md), [sessions](sessions.md) |
| Transfer | [The data path](data-path.md), [its results](data-path-results.md), [late chunks](late-chunks.md), [dense updates at the disk's rate](dense-path.md), [two dense regressions](dense-speed.md), [partitions and seeding](partitions.md), [pacing](pacing.md), [its signal](pacing-signal.md), [a host's share of an update](host-path.md), [where its time goes](update-profile.md), [explaining it to users](explain.md); of 0.1: [broadcast](broadcast.md), [large models](large-models.md) |
| Hosts | [Slots and pins](slots-and-pins.md), [retiring old versions](retirement.md), [the version store](version-store.md), [host integrity](host-integrity.md), [outages](outages.md), [containers and networks](containers-and-networks.md) |
| Serving | [The gateway](gateway.md), [its limits](limits-requests.md), [replicas](replicas.md), [P3 across their leaders](replica-version-order.md), [the allocator](allocator.md), [the worker's state machine](worker-state-machine.md), [state after vLLM's load](state-after-the-load.md), [requests that crash servers](requests-that-crash-servers.md), [affinity](affinity.md), [request fields](request-fields.md), [exact recomputation](exact-recomputation.md), [loading into transformers](transformers-loading.md), [external servers](external-engines.md), [workers that hold one version](one-version-workers.md), [checking them](external-engine-checks.md), [the vLLM plugin](vllm-plugin.md), [the patcher](engine-patcher.md), [traced layouts](traced-layouts.md), [the SGLang plugin](sglang-plugin.md), [an engine across hosts](engine-across-hosts.md), [routed experts and required calls](training-fields.md), [auditing by logprobs](logprob-audit.md) |
| Models | [On origins](named-models.md), [at their limits](limits-models.md), [on hosts](models-on-hosts.md), [adapters](adapters.md), [adapters in engines](adapter-engines.md), [tags and settings](tags-and-settings.md), [users' own engines](own-engines.md) |
| Evidence | [The 140 GB runs](real-size-run.md), [three regions](three-regions.md), [1,000 hosts](full-fleet.md), [runs of release 0.1](runs-of-release-0.1.md), [runs](runs-before-0.2.md), [fixes](fixes-before-0.2.md) and [detailed rules](mechanisms-of-0.2.md) before 0.2.0, [benchmark method](benchmark-method.md), [fault testing](fault-testing.md), [loosened tests](loosened-tests.md), [remaining faults](remaining-faults.md), [open bugs of the archive and the watcher](open-storage-and-watcher-bugs.md), [simulating a whole cluster](simulation.md), [simulating the storage](storage-simulation.md), [clear text](clear-text.md), [testing that nodes catch up](convergence.md), [restarts that stopped service](restarts.md), [long runs](soak.md), [projection](projection.md), [operating a cluster](operations.md), [real schedulers](schedulers.md), [commands and CI](commands-and-ci.md) |
| The second bug round | [Its list](bug-round-2.md), [landing behind a reliable CI](landing-0.2.md), [verdicts on earlier bugs](verdicts-on-earlier-bugs.md), [the manual's new promises](promises-of-0.2.md) |
| Release 0.2.0 | [Its targets](targets-of-0.2.md), [its figures](release-0.2-figures.md), [the promise check](promise-check.md), [the upgrade check](upgrade-check.md), [the design review](design-review.md), [the manual](manual.md), [details](guide-details-of-0.2.md) and [runs](guide-runs-before-0.2.md) cut from its guides, [earlier figures](performance-before-0.2.md) |
