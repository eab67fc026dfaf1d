# A ROLLBACK that is under way gets 40001 at a worker's death

Status: fixed
Cases: `rollback_fails_at_a_workers_death`

**Found by** a tester of lost blocks, a model, with random requests. At a failover the same `ROLLBACK` succeeds. The block is over either way, and nothing is stored.

**Cause**, by reading. `noteOutcome` keeps no reply for a rollback once the block has had rows or an error (`rowsSince`), since its output might show a sequence's unsealed value.
It does so even when that output is only the tag.

**Fix.** The reply is kept if no other output waits with the tag. It costs nothing.

**Test.** The case, in `test/known/fixed`.
