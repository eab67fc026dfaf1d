# A rewound standby kept the hints of a lost commit

Status: fixed
Cases: `rewound_standby_keeps_lost_commit`

**Found by** the tester of the cluster side, a model. A DELETE got 40001, and yet its rows were gone on a standby that had replayed the commit and been rewound.

**Cause.** A standby sets hints without a record. A rewind mends only pages that the log names since its checkpoint, and the DELETE was older.

**Wrong guess.** The case passed once the rewind began at the standby's own restartpoint. With one more restartpoint after the reads, the rows were lost again.

**Fix.** Such hints can only be on pages that a lost transaction wrote. So the rewind replays from a checkpoint whose next xid is no later than the oldest that the lost log commits, or decides after `PREPARE`.
If the log has no such checkpoint, every page is compared by its digest. An interrupted comparison goes on by digests too, since an earlier source's pages may have such hints.

**Cost.** More replay when a lost transaction spanned a checkpoint, and more fetched by a resumed comparison.

**Test.** `TestARewoundStandbyKeepsNoHintOfALostCommit` in `internal/agent/postgres`.
