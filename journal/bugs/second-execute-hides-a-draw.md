# A second Execute of an insert hid its id from a replay

Status: fixed
Cases: none

**Found by** the generator of replays, at seed 12457. A block's ids were stored as 1, 34 and 3, with no 40001.

**Cause.** An insert whose tag is `INSERT 0 0` has stored no id, so later ones may be kept. But that is also the tag of a further Execute of its portal.

**Fix.** The tag counts only if the statement has given no row, and replies after its first completion are ignored.

**Test.** `rewritings` in `TestReplayFindsValuesWithinReplies`.
