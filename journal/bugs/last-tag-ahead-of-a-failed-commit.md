# After a replay, a statement had its tag although its commit failed

Status: fixed
Cases: `in-deferred-violation` in `test/protocol/testdata/copy.txt`, with a cut

**Found by** CI. A `COPY` that broke a deferred constraint was replayed, and its client got `COPY 2` ahead of the error. Directly there is only the error.

**Cause.** The commit of a Query outside a block is part of its last statement, so the proxy holds that statement's tag until the commit is over.
Before it commits, a replay checks its replies against what the client has had, and that step sent on all the rest too, with the tag.
A deferred trigger's notice then came after the tag instead of before it. Finishing a half-sent row ahead of the commit took the same way out.

Without any fault, a last statement that the proxy answers itself, such as `DEALLOCATE`, did not count as the last. A failed commit then also took the tag of the statement before it.

**Fix.** What is delivered ahead of such a commit stops short of the tag. The proxy's own tags are marked like the server's. It costs nothing.

**Test.** `TestLastTagOfAQueryWaitsForItsCommit` in `test/commit`, and `TestFinishingHalfARowSendsNoTagAheadOfTheCommit` in `internal/relay`.
