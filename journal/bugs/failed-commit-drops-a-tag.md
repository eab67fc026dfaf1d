# `INSERT; COMMIT` lost the insert's tag when the commit failed

Status: fixed
Cases: `commit_outside_block_drops_replies`

**Found by** the tester of the core under load, a model. The error and the rows were right, but the tag and the warning ahead of the error were missing.

**Cause.** A Query's last statement has no tag if the implicit commit fails. The proxy took the client's own `COMMIT` outside a block for such a one.

**Fix.** That `COMMIT` keeps what came before it.

**Test.** `commit-outside-a-block-keeps-the-tag-before-it` in `test/protocol/testdata/deferred.txt`.
