# A Query that chose its isolation level and then inserted got 25001

Status: fixed
Cases: `isolation_before_first_draw`

**Found by** the tester of the late fixes, a model. `BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT ...` as one Query failed whenever another session had last drawn from a sequence on that backend. So it did on commit 3599dc4.

**Cause.** The two statements went as one piece. The proxy cleared the other session's values ahead of it, and that takes the snapshot.

**Fix.** A statement that chooses a level is a piece of its own. That costs such a Query a round trip.

**A wrong guess.** That this was all. The new transcript then failed with its connection cut: while a schema change is under way, any statement was taken to draw, `SET TRANSACTION` too.

**Tests.** `TestASessionThatFollowsAnotherOnItsBackend` for the first, and the transcript `isolation-level-ahead-of-a-draw` for the second, in `test/protocol`.
