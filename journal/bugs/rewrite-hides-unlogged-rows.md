# A planned stop showed an unlogged table as empty, and its rewrite had other effects

Status: fixed
Cases: `handover_shows_empty_unlogged_table`, `stop_empties_table_under_open_snapshot`, `switchover_reissues_logged_sequence`, `switchover_ends_listeners_beside_unlogged`, `switchover_with_unlogged_ends_lock_holders`, `upgrade_meets_a_half_logged_key`, `unlogged_table_bars_a_slots_upgrade`, `older_stop_leaves_unlogged_tables_logged`

**Found by** several testers, which are models.

| How it showed | Because `SET LOGGED` and back |
|---|---|
| A repeatable-read block counted 0 of 300,000 rows and committed, on the old primary or the new | Gives every row the rewriter's xid |
| A logged sequence of such a table gave 3, 4 and 5 twice | Copies its count of values that are logged ahead |
| Every switchover ended the listeners, and some ended the holders of advisory locks | Is a commit with no marker |
| `pg_upgrade` failed at a foreign key | Was done only to the tables with rows |
| `pg_upgrade` refused a slot that had been read to its end | Commits after the consumers have gone |

**Cause.** A primary that ended by plan made its unlogged tables logged, and the next made them unlogged again.

**Fix.** The rewrite is deleted. Every planned end [hands over the files](../unlogged-tables.md#the-files-alone). The way back remains for a cluster that 18bf6ada has stopped: the traffic now waits until it has ended, and it logs the state of the sequences that it rewrites.

**What failed.** With the files, all 30 holders of advisory locks were ended at the first switchover. A fast shutdown gives each backend a FATAL, after which a proxy rightly takes its locks for freed.
So the agent now halts the sessions, shuts their sockets down, and only then lets them see the signal. To a proxy of either release that is a kill.

**Left.** A session with a temporary table commits as it exits. That ends the listeners and the holders of advisory locks in its database with 08006, if the switchover carries unlogged rows.

**Test.** The cases.
