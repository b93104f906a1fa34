# Agents kept deltas that no chain could use

- **Found by:** the project's `cadence` soak, which exited with 1: agents grew from 35.8 to 43.6 MiB.
- **Cause:** the product, not the check. No chain crosses a dense or reshaping update, yet the deltas before one stayed until the cache was full. [The first data path freed them](../soak.md#the-causes-of-that-growth), and the second had lost that.
- **Fix:** an idle relay keeps only the payloads of the versions that it serves, and the chains that lead to those. No request can read another payload. The soak's check is unchanged.
- **Cost:** one more pass over the cache after each transfer, on the event loop. In a model-run tester's microbenchmark it took 2.2 s for 201 updates of 140 GB, and at first it ran every 5 s. If a rollback or reload brings an evicted version back, its earlier deltas may be gone, and its chunks are relayed raw.
- **Measured,** an agent's private MiB in the five windows, one run each at a load average of up to 90:

  | Run | Agent | Exit status |
  |---|---|---|
  | `cadence` with 8 hosts and 15 s between versions, before | 35.5, 38.5, 39.7, 40.8, 43.5 | 1, also for a worker's mappings |
  | The same, after | 35.8, 37.5, 37.3, 37.3, 38.2 | 1, only for the publisher: 171 to 184 MiB |
  | `cadence`, after | 35.6, 37.2, 37.2, 37.4, 37.8 | 0. The publisher rose from 182 to 192 MiB, against a tolerance of 192.5 |

- **The publisher** rises at reshaping updates, and levels off: over 150 versions 0.5 s apart, its minimum in each ten stayed at 199 to 206 MiB after the first ten. The 20 versions of `cadence` can end before that, so another run can exit with 1.
- **An agent that is never idle** for 5 s still fills its cache, up to the documented bound: from 44 to 77 MiB in that run.
- **Tests:** `test_idle_relay_frees_the_deltas_before_a_dense_update`, `test_removal_of_unreachable_payloads_shortens_no_chain`, `test_idle_relay_scans_its_cache_only_after_a_change`.
