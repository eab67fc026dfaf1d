# Under Patroni, whose WAL sender is it?

**Problem.** PostgreSQL and Patroni know a standby by the name that it gives. A clone of a member's disk has that name and its slot, so while the member was away the clone
acknowledged commits that no member had (`patroni_namesake_counts_as_standby`). Two earlier rules, the slot and the slower of two twins, had each covered one more form.

**Options.**

| Rule | Why not |
|---|---|
| Compare the sender's address with the node's | NAT, and a clone on the same host |
| Count a sender once the member's agent has said, after its start, that its server streams | A receiver says `streaming` until its timeout, though its sender is gone and a clone has the slot. That is the second form of `patroni_namesake_beside_a_live_member`. Commits would also stop while that agent is down |
| Take every position from the member | One more round trip for each commit |
| Take positions from the member until its sender is proved | Chosen |

Only the last was built; the others were argued.

**The proof** (`internal/observe/senders.go`). The member has a connection to this primary. The primary then has one sender of that name, and a log up to P. The same connection then brings the member more than P.
So its sender was alive at the second step, and was that one. A member that follows another standby proves nothing, so its upstream must be the primary's `sql` address.

What is not proved is slow and still right: the lower of the sender's word and the member's counts. That covers twins, and a `connect_address` that differs from `sql`.

The primary's agent asks the member's server, and not its agent. It already needs that login for the archive. An agent of ea48181 reports no position, so this also works during an upgrade.

**Cost.** For each new connection of a standby, one login and three queries or so. Nothing for a commit after that. A synchronous standby that the agent cannot log in to, that has no `[[node]]`, or that has another node's name now holds commits up, and `holdfast status` says why.

**Deleted.** The test of the slot, which would have had to follow Patroni's mapping of names to slots, and the rule for twins. That is what let the agents accept any member's name.

**Wrong guess.** The new case first ran with slots, and the old code was not fooled by a clone with none. With `use_slots` off it is.

**Tests.** Both cases. They replace `TestAStandbyCountsOnlyThroughTheSlotOfItsName` and `TestANamesakeDoesNotAnswerForAStandbyThatLags`, which tested the deleted rules.
