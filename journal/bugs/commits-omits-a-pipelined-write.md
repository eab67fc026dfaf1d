# `holdfast commits` leaves out a pipelined write that is not understood

Status: fixed
Cases: `commits_omits_a_pipelined_write`, `commits_omits_a_write_behind_vacuum`

**Found by** the tester of the fixes to backups and settings, a model. A `SELECT` and an `INSERT` whose trigger runs SQL from a table, with one Sync, left their connection's line at the commit before. It does so on PostgreSQL 15 and 18, and at commit e453cbd.

**Cause.** The write gets no marker. [The message in its place](commits-omits-a-write-not-understood.md) is part of the prelude, which has gone ahead of the `SELECT`.

The same went for one behind another statement's Parse or Bind, and for a `CALL` there. A plain write behind a `VACUUM` or `CREATE INDEX CONCURRENTLY` has no marker either, since its attempt has committed by itself.

**Fix.** The message goes just ahead of a statement that may commit, wherever that cannot change what the statement does. That includes text that is not parsed, in a block that has its snapshot.
Any other write with no marker gets it in the marker's place, ahead of its commit. Either way its connection has a line that says "perhaps".

**Cost.** One more statement in the same packet, or three behind a Parse, for those requests only.

**Limit.** Nothing may run ahead of a `CALL` that is pipelined straight behind `CREATE DATABASE` or the like, or of unparsed text that is a block's first statement. What such a one commits before it fails is only among the `unnamed_xids`.

**Test.** The cases.
