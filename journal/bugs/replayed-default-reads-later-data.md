# A replayed insert took its default from later data

Status: fixed
Cases: `replay_reads_later_default`, `replay_fills_table_from_later_data`

**Found by** the tester of commits, a model. A block made a table and inserted into it. After a failover the row had a value that another client had written since.

**Cause.** The DDL counted as adding no code. But a typed table takes its columns' domains, with their defaults, from its type. And only a call of `lo_get` in a statement's own text counted as reading rows, so one in a new or a stored default did not.

**Fix.** `CREATE TABLE ... OF` may add code, and `lo_get` and `loread` read rows wherever they are called. A domain's new default counts as a change of its name, even if it is a constant.

**Missed at first.** The first case also has [a held cursor over `lo_get`](replay-reads-a-later-large-object.md).

**Cost.** Such inserts are replayed only if nothing has been committed since.

**Test.** The cases of `Inert` in `internal/effects/footing_test.go`.
