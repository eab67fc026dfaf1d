# A replay rested on things that no reply or lock vouched for

Status: fixed
Cases: `drop_if_exists_replayed`, `setting_from_rows_replayed`, `skipped_insert_replayed`, `try_lock_in_function_replayed`, `loose_write_taken_as_firm`, `replay_runs_new_function`, `cursor_changes_snapshot`, `portal_changes_snapshot`

**Found by** a tester of the core under load, a model. A replay dropped a table that another had committed since, made a payment that had been skipped, and gave a cursor later rows.

**Cause.** [The footing](../write-footing.md) covered only rows that a write reads. It missed what a statement did not find, what it skipped, what a setting or a cursor keeps, and a definition that is replaced.

**Fix.** These are replayed only if nothing has been committed since: DDL that acts on whatever it finds, a setting that is taken from rows, a cursor or suspended portal over a table, a write in code with an exception handler, `DO NOTHING` whose count does not tell, a key that is shown only with its new value, and arguments or large objects that are read. A lock that is tried unseen is never replayed, and nor is a statement whose definitions have changed. On a busy cluster all of those now get 40001. The first such statement of a block costs a query for the snapshot.

**Wrong guesses.** Treating all DDL so failed a Django migration beside other clients, for nothing.

A cursor `WITH HOLD` has [a fix of its own](held-cursor-changes-snapshot.md).

**Test.** `TestDependencies` in `internal/effects`; `TestOpenTransactionIsReplayedOrRefused` and `TestMoreIsReplayedIfNothingHasBeenCommittedSince` in `test/commit`.
