# A lost block's first Query was not read again

Status: fixed
Cases: `savepoint_fails_in_a_snapshot_block`

**Found by** the tester of the core, a model. A `SAVEPOINT` that began a repeatable-read block got 40001 if it was under way at a crash.

**Cause.** The journal begins behind the Query with which an attempt starts, so `placeAfterLoss` could not go back to it.

**Fix.** It goes back to the checkpoint's script, which has that Query.

**Cost.** A worker's checkpoint now has that Query while it is unanswered, as it has later ones.

**Test.** `TestTheFirstRequestOfALostBlockAnswersLikeAnyOther` in `internal/relay`.
