# A host on a slow link received its largest chunk three times

- **Found by:** a fixer's rerun of `host_recovery`, which failed on 7 of seeds 0 to 399.
- **Symptom:** an empty host was still behind after 10 s plus three full copies (XFR-4). It received 12.9 MB for a version of 4.5 MB, and rejected two chunks although nothing was corrupt.
- **Cause:** with a publish every 0.28 s, a relay evicts the version soon after it has begun to send a chunk of 4 MiB. The host asks a second relay, and then an origin. Both relays kept sending from their refilled slots.
- **Tried first:** a check between two `sendfile` calls. A real blocking call sends the whole chunk, so that would mostly have helped the simulation.
- **Fix:** 0.1 s after it starts a download, an agent shuts down each socket on which `sendfile` still reads a withdrawn version. With TLS the chunk is a copy, and is finished.
  By itself, this removed all 117 rejected chunks, and left 2 failing seeds, which had [a second cause](slow-download-yielded.md).
- **Cost:** the receiver dials that link again. If the download took another slot, an intact chunk is sent twice.
- **Test:** `test_slow_host_catches_up_although_its_relays_evict_the_version`.
