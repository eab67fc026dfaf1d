# A logical slot kept all log on a former primary

Status: fixed
Cases: `stranded_logical_slot`, K32

**Found by** an earlier tester, a model. After a switchover the slot stayed where nobody consumed it.

**Cause.** Slots are not replicated, and nothing dropped it.

**Fix.** A primary's slots are marked when it restarts. Once another node's epoch has opened, the marked logical ones that nobody uses are dropped. A node that wins again keeps them, and a slot made on a standby is left alone.

**Cost.** A switchover there and back no longer finds the slot.

**Test.** `TestALogicalSlotNeitherCondemnsTheDataNorOutlivesItsPrimary` in `internal/agent/postgres`.
