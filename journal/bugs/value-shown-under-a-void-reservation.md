# A sequence value was shown under a reservation that did not cover it

Status: fixed
Cases: `sequence_value_twice_after_setval`, `draw_after_own_ddl_shown_twice`

**Found by** a tester, a model. After `setval(s, max(id) + 1, false)`, or after a block had given a column the default `nextval`, two clients were shown one value across a failover.

**Cause.** The new primary passed over a sequence that had no last value. A proxy kept its anchor when a sequence went back. And it read only the sequences that a statement's analysis named, which knows nothing of the block's own DDL.

**Fix.** The new primary first draws once from such a sequence. An anchor is dropped [whenever the sequence may have gone back](../sequence-seal.md#a-sequence-that-is-set-back). A reply waits for the quorum if its statement may use objects that the catalog lacks.

**Test.** `TestTheSealMovesReservedSequencesOn` in `internal/control`, and the shown values of `TestReplaysAcrossTheFleet` in `test/faults`.
