# A block was shown one time, and a replay stored another

Status: fixed
Cases: `time_in_a_lock_statement_is_not_kept`, `fetch_from_a_portal_has_the_replays_time`, `trigger_stamp_within_json_is_not_kept`

**Found by** the tester of replays, a model. A time that was shown beside `pg_advisory_lock` differed from the one that the block stored. So did the second row of a portal, if `FETCH` asked for it.

**Cause.** A replay keeps the time once it sees that in a reply, or once a reply differs. A lock statement is not run again, so it never differs.
And a plan was admitted and lent its time at an Execute, though `FETCH` can run the same portal.

**Fix.** A lock statement that reads any clock has its transaction keep the time from the first replay. If it reads the wall clock, it is refused behind a stamp that is made anew, like any that is kept.
In a transaction that keeps values, `FETCH` is refused while a named portal has a plan that is lent the time or has not been admitted.
We did not take the clock out of lock statements, since MediaWiki reads it in each of its own.

Two more were mended with these. A portal that was bound and had not run got a later snapshot in a replay, and now counts as one that is half fetched.
A trigger's stamp within a whole row's JSON only got 40001, because JSON was searched for the names of generated columns alone. Its keys are now held against the hashes of all the table's names.

**Not covered.** A `timeofday()` that is stored unseen can come out later than a stamp that followed it and was kept.

**Test.** The cases, and `a-portal-that-has-not-run` in `TestOpenTransactionIsReplayedOrRefused`.
