# An agent is not paced for workers with a CPU quota of their own (open)

- **Found by** a model-run review of the journal.
- **Symptom.** None was measured. The agent updates at full speed while workers in another control group exhaust their quota.
- **Cause.** It reads the cores' totals, and the quotas of its own group and that group's ancestors. In a container it cannot see a sibling's.
- **Tried:** reading the quota of every group that the agent can see. The test then passes. But on the test's mock files, an unrelated neighbor near its quota lowered the agent's rate
  from 2 idle cores to 0.045, which would stretch a dense update of 256 MiB to about 18 s. And an agent in a container still sees no sibling. Not landed.
- **Why pacing gains little.** The agent's CPU time is not charged to that quota, and it is paced once the shared cores are busy. So the workers can lose only memory bandwidth and cache, which a quota does not show.
- **Test.** `test_agent_is_paced_while_its_workers_exhaust_their_own_quota`, an expected failure.
