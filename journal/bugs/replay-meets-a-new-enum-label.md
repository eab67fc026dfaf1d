# A replay stored an enum label that its first run had not found

Status: fixed
Cases: `new_enum_label_changes_replay`

**Found by** a tester, a model. `ALTER TYPE ... ADD VALUE` changed what a replayed `JSON_VALUE(... RETURNING mood)` stored.

**Cause.** [The narrower rule for DDL](../narrower-refusals.md) let a label come, since a statement that named it earlier would have failed. `ON ERROR` hides that failure.

**Fix.** The SQL/JSON query functions, `JSON_TABLE` and `jsonb_populate_record_valid` count as looking names up, in stored trees too. `pg_input_is_valid` and exception handlers were already barred.

**Test.** `TestANewEnumLabelAffectsWhatHidesAnInputsError` in `internal/effects`.
