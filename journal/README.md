# Journal

One entry per design decision: the problem, the options with their numbers, the failures, the choice.
[`bugs/`](bugs) has one file per bug: who found it, how it showed, its cause, the fix and its test.

| Area | Entries |
|---|---|
| Publishing | [The publisher](publisher.md), [its inputs](publisher-inputs.md), [casting](cast.md), [failed publishes](publish-failures.md), [framework adapters](framework-adapters.md), [the delta codec](delta-codec.md), [the sparse path](sparse-path.md), [a checksum for GPUs](gpu-checksum.md) |
| Origins | [The manifest log](manifest-log.md), [leases](leases.md), [control over versions](version-control.md), [the archive and the audit](archive.md), [the archive on existing storage](object-archive.md), [proving a delta's base](base-proof.md), [catching up](catching-up.md), [the control plane at 10,000 hosts](control-plane-scale.md) |
| Transfer | [The data path](data-path.md), [its results](data-path-results.md), [late chunks](late-chunks.md), [dense updates at the disk's rate](dense-path.md), [partitions and seeding](partitions.md), [pacing](pacing.md); of 0.1: [broadcast](broadcast.md), [large models](large-models.md) |
| Hosts | [Slots and pins](slots-and-pins.md), [retiring old versions](retirement.md), [host integrity](host-integrity.md), [outages](outages.md), [containers and networks](containers-and-networks.md) |
| Serving | [The gateway](gateway.md), [replicas](replicas.md), [affinity](affinity.md), [request fields](request-fields.md), [exact recomputation](exact-recomputation.md), [loading into transformers](transformers-loading.md), [external servers](external-engines.md), [workers that hold one version](one-version-workers.md), [checking them](external-engine-checks.md), [the vLLM plugin](vllm-plugin.md), [auditing by logprobs](logprob-audit.md) |
| Evidence | [The 140 GB run](real-size-run.md), [runs of release 0.1](runs-of-release-0.1.md), [benchmark method](benchmark-method.md), [fault testing](fault-testing.md), [loosened tests](loosened-tests.md), [remaining faults](remaining-faults.md), [simulating a whole cluster](simulation.md), [testing that nodes catch up](convergence.md), [restarts that stopped service](restarts.md), [long runs](soak.md), [projection](projection.md), [operating a cluster](operations.md), [real schedulers](schedulers.md), [commands and CI](commands-and-ci.md) |
