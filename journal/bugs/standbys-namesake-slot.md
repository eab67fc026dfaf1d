# A consumer that moved to a standby's slot of the same name missed commits

Status: fixed
Cases: `new_twin_slot_skips_commits`

**Found by** the fixer of [a consumer's gap at a failover](logical-slot-skips-commits.md), a model, by reading.

**Cause.** A standby that stays one kept its own logical slots. A consumer of the dead primary's slot of that name could resume there at a position of the lost log, and the server passed over the commits below it.

**Fix.** `postgres/twinslots.go`. A standby that has a logical slot of its own asks the primary every 2 s for its slots' names, and marks those that both have. It drops a marked slot before it follows another node.

**Cost.** Two consumers that use one name on two nodes both lose their slot. With distinct names the standby's stays.

**Left.** A pair that is under 2 s old, and standbys under Patroni that have such a slot in `ignore_slots`.

**Test.** `TestAStandbysSlotGoesWithThePrimarysOfTheSameName` in `internal/agent/postgres`.

**Closed by [the door](../one-door.md).** No consumer can make or read a slot on a standby. Under Patroni the rules are the operator's.
