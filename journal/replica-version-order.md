# P3 across a replica's leaders

## The problem

A standby that becomes a replica's leader must not admit an older version than its predecessor did. The origins
enforced that by naming only a host that had `served_version`, which they estimated from heartbeats. The estimate needed
four fields (`served_version`, `is_history_unknown`, `has_lost_leader`, `last_leader_host`), each added for a heartbeat
that was late, lost, or sent to an origin that had restarted. 16 recorded bugs are in that code (model-labelled), and the last fix left
a replica down after a restart of the origins. A wrong name still gave a wrong answer:
`test_lagging_standby_admits_nothing_if_the_origins_name_it` admitted version 1 after version 2.

## Options

The first three were rejected by reasoning about their cases.

| Option | Result |
|---|---|
| Every new group reads the head from a majority | Strict, but any lost link stops a replica that cannot download or load the head |
| Each member remembers the highest version that it has pinned | A restarted member knows nothing, and neither does a second worker on its host |
| The same, in a file beside the agent's | Workers may mount that directory read-only, and a failed write leaves a file that is too low |
| A member reports its host's current version when it meets another leader | Built first. An independent tester showed that a second worker on the member's host can serve another leader while the first is paused |
| The same at every new link | Built second. It needs no leader identity. But after any lost link, the replica stayed down while its hosts' current version could not load |
| A member keeps its floor when it meets the same leader again | Rejected on paper: it has the flaw of the fourth option, and a restarted worker knows nothing |
| Each member's agent records a version before the first admission on it | Chosen. The agent outlives the workers and sees all of its host's, and the record is written ahead, so it is never too low |

Whatever a leader admits is pinned on all its hosts, and a host's current version never decreases. So that version bounds what any
group with this host has admitted, without any history. An agent's floor therefore follows it until the host is part of a group that admits,
and nothing is stored across the agent's restart. The leader asks for the record only after its engine has loaded the version.
A group whose processes have never served needs the head that its leader knows. That covers a standby leader with standby members. At first any earlier link counted as
service, so a restart of that leader lifted the rule; now the leader says whether it has admitted.

## Cost

- The first admission on a version takes one more round trip, and waits while a member's agent is down.
- If a member's agent has restarted since an unloadable version arrived, the next lost link stops the replica until a version loads.
  A single host has the same rule when both its agent and its worker restart.
- The origins may name a lagging standby. It refuses requests, and another replaces it after 10 s.
- Two groups without a common host, of which one has served before, are not ordered. They can also serve at the same time, which no
  choice of the origins prevented either.
