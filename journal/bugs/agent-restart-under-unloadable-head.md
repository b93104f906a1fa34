# A worker served nothing after its agent restarted under a head that cannot load

- **Found by:** the project's list of known bugs, from its journal.
- **Symptom:** the worker still had the previous version loaded, but refused until a loadable version was published.
- **Cause:** an agent's first lease had to cover the head, so that no restart could lower a worker's version.
- **Fix:** a process that outlives its agent knows what it has admitted, and keeps that bound itself. The agent must still activate the head, but its lease may then trail as at any other time. It waits up to 1 s for the reports of processes that hold pins.
- **Cost:** an agent's start takes 1 s longer beside a paused worker.
- **Test:** `test_previous_version_serves_again_after_a_restart_of_the_agent`, `test_admitted_version_never_decreases_across_a_restart_of_the_agent`.
- **Still open:** if the worker restarts too, only its directory says what it admitted, and that may be an old copy. Binding the fallback file to inode numbers or change times was considered and rejected: a snapshot's rollback keeps both, and would break P3.
