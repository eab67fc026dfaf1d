# A leading LOCK TABLE came after the snapshot

Status: fixed
Cases: `lock_after_snapshot`, `lock_beside_temp_table`, `read_write_before_first_draw`

**Found by** the tester of applications, a model. Two blocks at repeatable read each locked a table and inserted `max(number) + 1`, and both committed the same number. `SET TRANSACTION READ WRITE; INSERT ...` got 25001.

**Cause.** The proxy clears another session's sequence values ahead of a piece that may draw, and that takes the snapshot. [The earlier fix](isolation-level-before-a-draw.md) cut a Query only at a statement that chooses a level. Beside a temporary table or during a schema change, even a `LOCK`, `NOTIFY` or `SET` by itself was taken to draw.

**Fix.** `LOCK` and every form of `SET TRANSACTION` are pieces of their own. `LOCK`, `SET`, `SHOW` and `NOTIFY` never count as drawing, and no setting is lent ahead of a `LOCK`.

**A wrong guess.** That only the clearing could come first. The tester of the relay, a model, found three more ways (`lock_behind_bare_statement`): the check for new definitions followed a `NOTIFY`, which the cut had made a piece; `SET CONSTRAINTS` was taken to draw; and after `RESET ALL`, settings were read behind the Parse of the `LOCK`. All now go by the same rule.

**Cost.** A round trip for each of those in a Query of several statements.

**Test.** `TestALeadingLockSeesWhatItsLastHolderCommitted` and `TestASessionThatFollowsAnotherOnItsBackend` in `test/protocol`.
