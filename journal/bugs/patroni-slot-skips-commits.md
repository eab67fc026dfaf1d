# The consumer of one of Patroni's permanent slots misses commits after a failover

Status: open
Cases: `patroni_slot_skips_commits`

**Found by** the fixer of [the same bug for other slots](logical-slot-skips-commits.md), a model.

**Cause.** The same. Patroni copies the slot to each standby, and the consumer resumes there at a position of the old timeline.

**Done.** `holdfast check` reports such a slot as an error. With the slot in `ignore_slots` instead, the consumer is told that it is gone.

**Argued, and turned down.**

| Way | Why not |
|---|---|
| Drop it, as any other | Patroni makes it again within a loop. The consumer would be told nothing, and also miss what it had not read yet |
| Serve nothing while Patroni has such a slot | It stops the application for the sake of a consumer, also in a cluster that runs today |
| Keep the slot in use until an operator acts | That ends with the agent's connection |
| Take it out of Patroni's configuration | These agents configure nothing |

**Test.** The case is an expected failure. `TestANewPrimaryHasNoLogicalSlotThatPatroniDoesNotCarry` in `test/patroni` has the report.
