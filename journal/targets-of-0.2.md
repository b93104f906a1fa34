# The targets of 0.2.0

Each target of the release, with its last figure. The figures come from the linked entries, and none was measured again for this table.
They are measured unless marked. Many are single runs, and all predate the last bug fixes.

| Work | Target | Last figure | Met |
|---|---|---|---|
| Losses | The storage archive runs in [the simulation](storage-simulation.md); [restores are declared](declared-restore.md); [claims](archive-claims.md); [no clear text by default](clear-text.md) | Built and tested | Yes |
| | No known loss or wrong answer | Later testers found more; see [the list](bug-round-2.md) | No |
| | [An independent history check](promise-check.md) finds no violation | Ten campaigns passed twice, without P7 and real engines | Yes |
| | CI in 25 minutes | Withdrawn | |
| [Allocator](allocator.md#final-figures) | Worst second 90%, 64 one-version workers, loads of 0.1, 1.8 and 10 s | 94%; 93-94%; 89-94% | All but 10 s |
| | 85% with 64 requests each | 86-90%, but 73-81% at the fourth publish, on busy cores | No |
| | 85% with 16 workers | 85-87% in four publishes, 63-72% in eight | No |
| | Seven versions back in 1.5 s | 1.26 s | Yes |
| | 2.2 copies in memory | 2.09 | Yes |
| | No abort across 40 versions, on 2 and 64 hosts | None | Yes |
| | 2,000 lines; 2 known issues | About 4,000; 4 | No |
| [Data path](data-path-results.md#the-targets-of-02) | 8.7 GB, 1% changed: 1.0 s with AVX2; 0.75 s with AVX-512 | 2.55 s; not run | No |
| | Learner blocked 0.25 s; CPU-seconds per GB 0.55 on the learner and 0.45 on the host | 0.54 s; 1.49; 0.51 | No |
| | 2x ModelExpress's codec at 1 GiB, 4x at 8 GiB | 1.0x; 0.8x | No |
| | Sparse 256 MiB to 32 hosts in 0.4 s | 0.41 s | No |
| | Dense 1 GiB to 8 hosts in 1.25 s | 1.77 s. Gloo took 2.01 s in that run and 1.10 s earlier | No |
| | Dense into one host at 10 GB/s; with TLS 5 GB/s or the library's bound | 6 GB/s; 1.0 GB/s, with a bound of 1.2-1.7 | No |
| | Saturated hosts: sparse in 4 s, and none of 60 updates below 85% | 7.9 s; 1 of 24 below | No |
| | A CUDA learner is blocked for 50 ms | Not run | |
| | A quarter fewer lines in the publisher | It grew | No |
| [Engines](engine-patcher.md) | Pause of 0.1 s plus one read | At 1B: vLLM 0.14 s; SGLang 0.10 s, with stand-in kernels | Yes |
| | 0.15 CPU-seconds per GB on a rank | 0.37-0.41 at 1B | No |
| | Verified updates of bf16, int8, int4, fp8, experts and a draft, with two ranks | The [vLLM](../docs/vllm.md) and [SGLang](../docs/sglang.md) pages list what ran on the CPU | In part |
| | A former keeper copies only the changes | Built; not timed | |
| | On a GPU, 15 GB: 0.7 s to verified tensors, and a pause of 50 ms | Not run | |
| [Models](adapters.md) | A 20 MiB adapter to 32 hosts in 1.5 times the link's time | 1.51-1.62 | No |
| | 100 adapters: no abort; an origin under 0.5 cores; the policy within 10% | None; 0.56-0.60; 27% slower | Aborts only |
| | An idle model under 1 MiB, without CPU time | 0.5 MiB; 0.00003 cores | Yes |
| | Reference scoring never waits for a reload | It never did | Yes |
| [10,000 light hosts](control-plane-scale.md) | No lapsed lease; the log's loop under 0.5 cores; last notice in 0.5 s | None; 0.46-0.47, and up to 0.77 during reconnections; 0.42-0.60 s | In part |
| | After an origin's or the planner's death: no abort, and service in 2 s | None; 1.8 s | Yes |
| | Stalls of 2.5 s on a hung host at peak load, with no more false hand-offs | 1.9-2.2 s, not at peak load; more false hand-offs | No |
| | Restart in 10 s after 30,000 versions | 1.3-3.9 s | Yes |
| [140 GB](real-size-run.md) | 1% changed in 1.5 s, blocked for 0.5 s | 6.0-9.8 s; 2.2-3.4 s | No |
| | Dense in 1.3 times the link's bound, with 90%; no abort | 92 s, against 31 s for median machines and 92 s for the slowest; 83%; none | In part |
| [1,000 machines](three-regions.md) | The run itself | Not run. The rows below are from 500 | No |
| | In the learner's region: sparse 1.5 s, dense 7 s | 1.3-2.3 s, and 0.7-0.9 s in a second run; 7.9-8.8 s | No |
| | Other regions: 1.1 copies, and 1.3 times the link's time | 1.1-3.0 dense copies; the last host adds 13 s | No |
| | Worst second 95%; no abort | 87-99%; none | Aborts only |
| Release | [A new manual](manual.md), [`explain`](explain.md), [upgrades from four releases](upgrade-check.md), [no import cycle](design-review.md) | Done. Some examples of `4932f74` were not run | In part |
| | At most 60,642 source lines | 81,502 | No |
