# Hosts moved their relays' chunks to origins that had sent nothing yet

- **Found by:** a trace of `test_about_one_copy_crosses_to_a_zone_of_eight_hosts`, which had failed on a busy machine with 1.53 and 1.55 copies.
- **Symptom:** up to 1.66 copies crossed a slow link to a zone, most often for the first version (XFR-3).
- **Cause:** an origin replaces a relay only after three times its own wait for a chunk. Until an origin had sent or reported a chunk, that wait counted as 0.
  So at the start of a download, each root requested up to 12 chunks of the other roots, over the link on which its own were already waiting.
- **Fix:** while no origin's wait is known and the origins owe a host its own chunks, no relay's chunk moves to them.
- **Result:** the highest count of three versions, with both variants running at once on five saturated cores:

  | Zone link | Before | After |
  |---|---|---|
  | 40 Mbit/s | 1.51, 1.54, 1.50, 1.42 | 1.08, 1.35, 1.16, 1.14 |
  | 200 Mbit/s | 1.24, 1.49 | 1.25, 1.23 |

- **Cost:** a root replaces a failed relay by an origin only once the first chunk from an origin is on its way.
- **What remains:** a relay that gets no CPU time is late, and is still replaced. That costs duplicates by design.
- **Test:** `test_origin_replaces_no_relay_before_it_has_sent_a_chunk_of_its_own`.
