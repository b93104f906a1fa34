# An agent refused its own directory without the `admission` file

**Found by** a model-run tester who read the agent's start.

**Symptom.** After a cleaner deleted that file while the agent was down, every start failed with "was not created by an agent".

**Cause.** That file alone marked the directory as an agent's.

**Fix.** The `lease_holder` file marks it too. Without both, the agent still refuses, because it would delete files that may not be its own.

**Cost.** None.

**Test.** `test_agent_restarts_after_its_admission_file_was_deleted`.
