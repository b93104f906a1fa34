# A host on a slow link received its largest chunk three times

- **Found by:** a fixer's rerun of `host_recovery`. Seed 5 fails, and the other 23 of seeds 0 to 23 pass.
- **Symptom:** an empty host is still behind after 25.2 s, the bound of 10 s plus three full copies. It received 12.9 MB for a version of 4.5 MB, and rejected two chunks although nothing was corrupt. Simulated only.
- **Cause:** with a publish every 0.28 s, a relay evicts the version soon after it has begun to send a chunk of 4 MiB. The host asks a second relay, and then an origin. Both relays keep sending from their refilled slots, so three copies share the link, and two fail their digest.
- **Tried:** the sender closes its stream when the transfer has closed between two `sendfile` calls. That passed in 4 of 4 interleavings, all of which fail without it. It was not adopted: a real blocking `sendfile` sends the whole chunk in one call, so it would mostly help the simulation. Transfers also close when another takes their place, where it would drop healthy links.
- **Still open.** A fix needs shorter `sendfile` calls, and a signal for the reuse of a slot alone.
- **Test:** the expected failure `test_slow_host_catches_up_although_its_relays_evict_the_version`.
