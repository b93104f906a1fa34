# Journal

One entry per design decision: the problem, the options with their numbers, the failures, the choice.

| Area | Entries |
|---|---|
| Publishing | [The publisher](publisher.md), [the delta codec](delta-codec.md) |
| Origins | [The manifest log](manifest-log.md), [the archive and the audit](archive.md), [the control plane at 10,000 hosts](control-plane-scale.md) |
| Transfer | [Broadcast](broadcast.md), [pacing](pacing.md), [large models](large-models.md) |
| Hosts | [Slots and pins](slots-and-pins.md), [retiring old versions](retirement.md) |
| Serving | [The gateway](gateway.md), [exact recomputation](exact-recomputation.md), [external servers](external-engines.md) |
| Evidence | [Benchmark method](benchmark-method.md), [fault testing](fault-testing.md), [simulating a whole cluster](simulation.md), [long runs](soak.md), [projection](projection.md), [operating a cluster](operations.md) |
