# A new keeper's slot cost the other workers their loads and their fallback

- **Found by:** a model-run tester of [the fix that caused it](shared-slots-starved-keeper.md).
- **Symptoms,** on a host with two slots and four one-version workers:
  - Consecutive evaluations kept every worker from serving a new version for 99 s.
  - One evaluation evicted the version in service, so an unloadable head stopped the host.
  - Beside a `LocalVersions` process, an idle session aborted.
- **Cause:** each publish during a keeper's load evicted a version that the other workers used. And that fix had let idle sessions lose their keeper on
  hosts where it protected no new one.
- **Fix:** the download waits up to one reload for the keeper's slot. No early eviction takes the newest version that a worker has loaded.
  Idle sessions keep their keeper again on shared hosts with two slots. If the wait ends first there, the keeper loses its slot, and not the current version:
  the tester showed the lost fallback again with loads of 15 s.
- **Undone:** keeping idle sessions' keepers beside a `LocalVersions` process on three slots. The tester showed that it broke P4.
- **Cost:** such a host gets a new version up to one reload later.
- **Not fixed:** on two shared slots whose workers always trail the publishes, a new keeper gets no slot, because P4 and the fallback rank above P8.
  Nor is its version protected beside a `LocalVersions` process or a failing engine.
- **Tests:** `test_download_waits_one_reload_for_a_keeper_instead_of_evicting_a_version_in_use`, `test_copied_version_yields_its_slot_to_an_assigned_load`,
  `test_idle_sessions_keep_their_keeper_if_workers_share_two_slots`.
