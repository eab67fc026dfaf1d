# A logical consumer missed commits after a failover, and kept lost ones

Status: fixed
Cases: `failover_slot_skips_commits`

**Found by** a tester, a model. With a failover slot of PostgreSQL 17, `pg_recvlogical` had stored a block that the failover lost. It reconnected, and never got 20 rows that the new primary had acknowledged.

**Cause.** A logical sender does not wait for the standbys. The consumer resumes at its own position, which is on the old timeline, and the new primary passes over its commits below that.
The slot's `confirmed_flush_lsn` cannot show that, since the consumer may be ahead of it.

**Fix.** A new primary keeps a logical slot only if it had it as the last primary, and has taken no log from another node since. All others are marked in their directories before the promotion, and dropped before the epoch's first barrier, so a restart of the agent between the two changes nothing.
That covers copied failover slots, slots made on a standby, and a former primary's slot that was in use when [it should have gone](stranded-logical-slot.md). A rewind removes a node's slots anyway.
Under Patroni an agent drops them before it opens an epoch after another node's; see also [its permanent slots](patroni-slot-skips-commits.md).

**Later,** [failover slots were made to survive](../change-streams.md).

**Cost.** A promotion reads `pg_replslot` three times, and syncs a file for each slot of the user's.

**Left.** A primary whose disk goes back, and that wins all the same, has lost log that its consumer may have read, as a lone server would.
A standby that stays one keeps its slots, which is right for a consumer that has read from it alone. It [drops one that had a namesake](standbys-namesake-slot.md) on the dead primary.

**Tests.** `TestANewPrimaryHasNoLogicalSlotFromAnotherNodesLog` in `internal/agent/postgres`, and `TestANewPrimaryHasNoLogicalSlotThatPatroniDoesNotCarry` in `test/patroni`.
