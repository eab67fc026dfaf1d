# lastval fails after DDL beside a temporary table

Status: open
Cases: `lastval_undefined_after_ddl_in_a_block`

**Found by** the tester of clients, a model. A session drew a value on one backend, and made a temporary table on another. After DDL in a block, `lastval` got 55000.

**Cause.** Beside a temporary table any statement may draw. The backend then says "not yet defined" both if none has, and if DDL has dropped the sequence that was drawn on.

**Fix.** None has been tried. To lend the older value would be a wrong answer in the second event, so the error stays.

**Test.** The case, as an expected failure.
