# Roots that relay nothing cost an origin more than four copies (open)

- **Found by:** the project's list of known issues.
- **Cause:** with three origins, each sends 2/3 of a copy to its peers, and 1/3 to each host that takes a whole sparse update. Eight such roots make 3.3 copies
  before any healthy host has a chunk. Up to eight of those then fall back to the origins.
- **Tried,** after [four changes of the schedule](../convergence.md#the-fleet-model): fewer fallback links. The worst of 12 simulated updates each:

| Fallback links per origin | 8 | 3 | 2 | 1 |
|---|---|---|---|---|
| Sparse: copies from one origin | 6.38 | 4.69 | 4.27 | 4.05 |
| Paced sparse: seconds | 12.8 | 13.5 | 14.0 | 15.5 |

- **Not fixed:** even one link exceeds four copies, and a single slow host on it would delay every other fallback.
- **Test:** `test_an_origin_uploads_at_most_four_copies_when_roots_relay_nothing`, an expected failure.
