# On slow storage, an adapter's publish on a new base timed out

- **Found by:** the promise campaign `storage-models` with `--seed 918664`. Adapters' publishes exceeded 20 s while the base's took 1-6 s, and no change of a tag was confirmed within 5 s.
- **Cause:** such a publish changes the base's tags twice and holds the base twice, and each step repeated its requests.
  A round of `CommitRegistry` times out after 0.5, 1 and 2 s, and each repetition stored the registry again, behind the earlier ones.
  Every check of the claim queued on one lock and then sent its own two requests. A hold was hedged to all origins, kept one reply, and then asked the others again.
- **Fix:** a repeated commit waits for the write in progress. Queued checks share a pass that began after all of them. A hold keeps its hedged calls.
- **Measured** once each, with three origins whose requests to MinIO take 0.1 s more:

  | | Before | After |
  |---|---|---|
  | An adapter's publish on the same base | 0.85 s | 0.72 s |
  | On a new base | 8.7 s, 436 requests | 4.8 s, 255 requests |
  | `tag` | 5.9 s | 3.2 s |
  | `untag` | 2.6 s | 2.1 s |
  | `rollback` | 2.1 s | 1.4 s |

- **Remains:** a new base still takes about 48 request times in sequence, against 7.
- **Test:** `tests/storage/test_shared_storage_requests.py`.

## The failure with `--seed 315850` has another cause

Every process was killed, so this is the known wait after a crash of a majority of the origins. In seconds after the last origin started:

| | `default` | The named models |
|---|---|---|
| The watch for a running cluster ends, and the claim is written | 7.0 | |
| All origins have recovered `default`, and open the others | 11.1 | |
| The claims are written | | 13.3-15.0 |
| A majority has joined | 8.4 | 16.2-19.1 |
| The wait of one lease (2 s) and 5 s ends | not needed for version 4 | 23.2-26.1 |

The two publishes began at 1.4 and 1.9 s, and their retries succeeded. The checker allows 15 s and a lease, and the two fixed waits take 14 s of those 17.
A named model must claim after `default`, and its earlier origins check only that model's claim, so its wait cannot start earlier without a change of that protocol.
