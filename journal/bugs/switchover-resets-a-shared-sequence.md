# A switchover reset a sequence that a logged table drew on

Status: fixed
Cases: `switchover_resets_a_shared_sequence`

**Found by** a tester of the operator's tools, a model. A table that was made `LIKE` an unlogged one got the ids 1, 2 and 1.

**Cause.** [The check](switchover-empties-unlogged-table.md) passed over every sequence that an unlogged table owns.

**Fix.** It does so only if nothing depends on the sequence but the defaults of unlogged tables.

**Cost.** None.

**Limit.** The catalog does not show that an application or a function's text calls `nextval` on it.

**Test.** The case.
