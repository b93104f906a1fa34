# Control over versions

## Evaluations

A request that names an old version pins it like any other, so an endless evaluation would keep a slot that a
training trajectory needs later. In the simulation, with one spare slot, that trajectory ends with `version_unavailable`.

| Option | Result |
|---|---|
| The planner remembers which versions it reloaded for an evaluation | Not built. It misses an evaluation that began on the head, and a new planner forgets it |
| Rank by age, beyond `max_pin_seconds` | Not built. It protects training only after 15 minutes |
| Workers report their evaluations, and a session's ID says whether it is one | Chosen. The planner stays stateless, and no stored format changes |

## Rollback

Fetching a version and publishing it again moves every byte twice, and fences the learner. A rollback is instead an entry
that names the old upload, proposed with a prepared ballot of the current epoch, as origins do for an undecided entry.

On shared storage this breaks the rule that a lagging origin only keeps more: one that is cut off never learns the entry, and
would remove the upload.

| Option | Result |
|---|---|
| Allow only the last three versions | Safe, but a bad run is usually noticed later |
| Read the head from a majority before each removal | An origin can pause between the read and the removal |
| Each side writes a marker to the storage and then lists the other's | Chosen. A scan that removes nothing makes no further request |

A host does not give one slot two numbers: pins, evictions and recovery all identify a slot by its version. Renaming the slot would
evict the old version on every host at once. So a host verifies a spare slot or copies a resident one, which took 0.11-0.21 s for 256 MiB
against 0.23-0.46 s for a download on loopback. That misses the goal of a time that is independent of the size.

## Revocation

The revoked versions only grow, so origins merge them and need no ballot. They reach hosts in the log's notices.

| Option for hosts that are cut off | Result |
|---|---|
| Stop all tokens when the lease ends | `revoke` would wait at most a minute, but every outage of the origins would end all trajectories |
| A second lease for gateways and clients | It leaves out direct requests, and any client that has exited would delay `revoke` |
| Workers stop `max_pin_seconds` after the lease, and origins remember each host that long | Chosen. No request that was admitted under a lease ends sooner. A lost host delays the confirmation, but not the effect on the others |

A worker reads the admission record at most every 0.1 s instead of for each token, so `revoke` waits twice that after the last confirmation.
