# A block that had only read got 40001 for COMMIT AND CHAIN

Status: fixed
Cases: `chain_after_only_reading_is_refused`, `read_snapshot_chain_refused`

**Found by** the testers of the core and of the clients, both models. After a failover, such a repeatable-read block has a plain `COMMIT` acknowledged.

**Cause.** The proxy held that only the lost backend knew the options to hand on.

**Fix.** If the block's `BEGIN` names its level, and no statement since may have changed an option, the next block gets that `BEGIN`. That costs nothing.

**Limit.** Any other such block still gets 40001, and so does one whose `COMMIT AND CHAIN` was under way.

**Test.** `TestALostBlockThatOnlyReadIsChainedIfItsBeginHasAllItsOptions` in `internal/relay`.
