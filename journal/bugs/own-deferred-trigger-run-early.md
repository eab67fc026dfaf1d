# A deferred trigger that its own transaction had made ran with constraints immediate

Status: fixed
Cases: none

**Found by** the developers, as the part of [an earlier fix](deferred-trigger-run-early.md) that was left out. A valid foreign key gave 23503.

**Cause.** The catalog does not show the transaction's own DDL, so its triggers were fired ahead of the marker by `SET CONSTRAINTS ALL IMMEDIATE`.

**Fix.** A transaction that changes the schema, and also writes or runs code, commits while the fleet holds replies. Its triggers are left to the commit.

**Cost.** Such a commit, as of most migrations, takes about two more round trips, and others' replies on the primary are held while it runs.

**Test.** `TestWhatATransactionsOwnTriggerDefersWaitsItsTurn` in `test/commit`. The form `deferred-new` of `TestNoCommitIsShownWhoseWaitWasCutShort` has such a trigger turn the wait off.
It now requires, as for the other triggers that are left to the commit, that no client of a proxy is shown the row.
