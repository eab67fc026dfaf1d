# `holdfast commits` leaves out a pipelined write that is not understood

Status: open
Cases: `commits_omits_a_pipelined_write`

**Found by** the tester of the fixes to backups and settings, a model. A `SELECT` and an `INSERT` whose trigger runs SQL from a table, with one Sync, left their connection's line at the commit before. It does so on PostgreSQL 15 and 18, and at commit e453cbd.

**Cause.** The write gets no marker. [The message in its place](commits-omits-a-write-not-understood.md) is part of the prelude, which has gone ahead of the `SELECT`.

**Fix.** None has been tried. The message could go just before the write's Bind, inside the transaction.

**Test.** The case, as an expected failure.
