# An agent crashed when a cluster was founded at a removed member's addresses

Status: fixed
Cases: none

**Found** as a lead without a case, which a fixer, a model, reproduced. Remove db3, stop db2 and leave db1 running. Then found a cluster on db3 alone. Its agent panicked with "removed all voters".

**Cause.** db1 had no majority, and still listed db3's etcd. It found that empty, and gave it the record, in which db3 is removed. db3 then took itself out of its own etcd.

**Fix.** A leader removes members only while a voter stays, and stops if no member does. The agent lives, and logs that it has been removed.
It founds nothing until the old agents are off, as the manual asks, and its `agent.json` has been deleted again.

**Test.** `TestAnEtcdThatIsToldOfItsOnlyMembersRemovalStops` in `internal/agent/store`.
