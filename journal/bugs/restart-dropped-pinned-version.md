# Restarted origins removed a version that an evaluation pinned

- **Found by** a model-run tester of the origins' fixes, in 2 of 7 runs. A model-run tester of the core found the second cause.
- **Symptom.** After a clean restart of all origins, retention deleted a version whose host had not yet reconnected.
- **Causes.** An origin adopted a peer's horizon before it had loaded its own saved pins. It also restored only the pins of versions that were already old, although the ages advance during the downtime.
- **Fix.** The marks hold every evaluation's pin, and an origin restores all of them. It removes no version that it found at its start until it has loaded them and its roster has settled. On a disk, a write that needs the space waits for that.
- **Cost.** No removal for about 2 s after a start, and up to 30 s while hosts keep arriving. A nearly full storage can refuse a publish in that time.
- **Tests.** `test_restart_keeps_an_evaluations_version_whose_age_protection_ends`, and `test_starting_origin_removes_no_version_until_hosts_have_reconnected`, which replaces `test_starting_origin_adopts_a_peers_horizon_only_after_its_saved_pins`: it checks the packs instead of the horizon.
