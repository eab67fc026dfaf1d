# A consumer with a standby's name counted in the quorum

Status: fixed
Cases: `consumer_counts_as_standby`, `patroni_namesake_counts_as_standby`, `patroni_namesake_beside_a_live_member`

**Found by** a reviewer of the code, a model. A commit was acknowledged while both standbys stalled, and lost.

**Cause.** PostgreSQL counts any WAL sender by its `application_name`. So did the agent's own count, which also ignored the epoch in the name.

**Fix.**

| Where | What |
|---|---|
| The gate | Terminates a sender that is in `synchronous_standby_names` before it streams, unless it uses a standby's slot |
| The primary's agent | Terminates, ten times a second, a sender of another role that has a member's name. That covers a node that joins later, and a server with no gate or an older one |
| The count by name | Leaves out logical senders, and senders of another role whose name has an epoch. It also leaves out a name with no epoch where the quorum's have one |
| Under Patroni | A sender counts only as far as [the member's own server bears it out](../patroni-senders.md) |
| A proxy | Puts `consumer ` before such a name, so that an innocent namesake works |

**Wrong guess.** The proxy first refused the login. But a subscription's name is its `application_name`, and `db2` is a likely one.

**Cost.** Ten more small queries a second on a primary.

Under Patroni, two earlier rules narrowed the fault and left some of it: a sender had to hold the slot of its name, and of two with one name the slower counted. Both are gone.

**Tests.** `TestNoOtherSenderPassesForAStandby` in `internal/agent/postgres`, and `TestAProxyRenamesAConsumerThatHasAStandbysName` in `test/streams`.
