# A logical subscriber that was silent for 5 s was disconnected

Status: fixed
Cases: none

**Found by** the developers, by reading. It showed when a subscriber's apply worker was stopped for 8 s.

**Cause.** The standbys' `wal_sender_timeout` was on every server's command line.

**Fix.** Each standby asks for it in its connection's options. Others get PostgreSQL's 60 s, or what `agent.settings` says.

**Cost.** A standby whose agent is of an earlier release does not ask. Behind a server that this release has started, its dead connection can keep its slot for 60 s, and [the 6 s that a proxy allows for that](restarted-standby-answers-stale.md) are too few.
So upgrade every agent before any server is restarted.

**Test.** `TestOnlyAStandbysSenderHasTheShortTimeout` in `internal/agent/postgres`.
