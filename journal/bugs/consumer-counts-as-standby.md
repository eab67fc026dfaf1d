# A consumer with a standby's name counted in the quorum

Status: partly fixed
Cases: `consumer_counts_as_standby`, `patroni_namesake_counts_as_standby` (open)

**Found by** a reviewer of the code, a model. A commit was acknowledged while both standbys stalled, and lost.

**Cause.** PostgreSQL counts any WAL sender by its `application_name`. So did the agent's own count, which also ignored the epoch in the name.

**Fix.**

| Where | What |
|---|---|
| The gate | Terminates a sender that is in `synchronous_standby_names` before it streams, unless it uses a standby's slot |
| The primary's agent | Terminates, ten times a second, a sender of another role that has a member's name. That covers a node that joins later, and a server with no gate or an older one |
| The count by name | Leaves out logical senders, and senders of another role whose name has an epoch. It also leaves out a name with no epoch where the quorum's have one, and a sender that does not hold the slot of its name, which Patroni makes for each member. Under Patroni every acknowledgement rests on this count |
| A proxy | Puts `consumer ` before such a name, so that an innocent namesake works |

**Wrong guess.** The proxy first refused the login. But a subscription's name is its `application_name`, and `db2` is a likely one.

**Cost.** Ten more small queries a second on a primary.

Of two senders with one name the faster used to count, since one may be a standby's old connection. Under Patroni the slower now does, as `TestANamesakeDoesNotAnswerForAStandbyThatLags` shows.
So with `use_slots` off, an old connection that was never closed holds commits up until `wal_sender_timeout`.

**Left.** While a member is disconnected, a physical standby with its name, and its slot if there are slots, still counts, as it does for Patroni itself. Addresses would not tell them apart behind NAT.
Not tried: to take each position from the member's own agent, which adds a round trip to every commit and stops them while that agent is down.

**Tests.** `TestNoOtherSenderPassesForAStandby` and `TestAStandbyCountsOnlyThroughTheSlotOfItsName` in `internal/agent/postgres`, and `TestAProxyRenamesAConsumerThatHasAStandbysName` in `test/streams`.
