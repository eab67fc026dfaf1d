# A failed try of a move emptied unlogged tables

Status: fixed
Cases: `failed_try_of_a_move_empties_unlogged`

**Found by** a tester, which is a model. Two far standbys paused for 9 s during a move. The table lost its 1,000 rows, and the command exited with 0.

**Cause.** The old home's standbys replayed the log of the far winner, which never opened its epoch, and then elected one of themselves on that log. The files belong to an earlier point of it, so deleting the rewrite was not enough.

**Fix.** The home follows a far winner only once that has opened. It needs none of them for its quorum. A far winner that cannot fetch the files declines, and one that is still fetching is not taken to hang.

**Turned down.** To let the files come back at a later point, if the log between has changed no table. That needs a list of harmless records, and autovacuum or a direct `CREATE INDEX` could be among them.

**Cost.** After a failed try, the far nodes that had followed the winner are rewound.

**Test.** The case, and `TestTheHomeFollowsNoFarWinnerBeforeItOpens`.
