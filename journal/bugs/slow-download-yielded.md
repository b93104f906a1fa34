# A slow download was abandoned while an origin was sending it

- **Found by:** a fixer's trace of `host_recovery` seed 13, which had failed once after a change of timing.
- **Symptom:** a host on a slow link took up to five full copies' time to catch up (XFR-4).
- **Cause:** below 1 MiB/s on one link, no read ends within a second, so an outdated download counted as stalled and yielded to the head. The origin finished its chunk anyway, which halved the rate of the next download.
- **Fix:** a download does not yield early while the kernel counts arriving bytes from an origin. It still does after 10 s without a read.
- **Result,** with [the fix for relays](relays-finish-evicted-chunks.md): none of 400 simulated seeds fails. On real processes, with 4 MiB at 4 Mbit/s and a publish every 0.3 s, an empty host was healthy after 10.3-11.6 s instead of 18.3-29.1 s (three runs each).
- **Cost:** a host whose link to the origins alone is that slow finishes the outdated version before it takes the head from its relays.
- **Changed test:** the injected defect `outpaced_host_never_finishes` disabled only the limit on abandoned downloads, which this fix masks in its scenario. It now disables both rules.
- **Tests:** `test_outdated_download_yields_twice_unless_an_origin_is_sending`, which checks each rule alone, and `test_slow_host_catches_up_although_its_relays_evict_the_version`, seed 233.
