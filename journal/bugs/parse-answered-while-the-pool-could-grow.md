# A Parse was answered without a server although the pool had room

Status: fixed
Cases: `portal-bound-before-the-block-failed` and `describe-in-a-failed-block` in `test/protocol/testdata/failed-blocks.txt`, with a cut

**Found by** the fixer of the cut connections, a model, who cut the transcripts at each statement and reply on a busy machine.
`Parse select 1/` succeeded, and a statement that no server had described got 25P02 in a failed block.

**Cause.** The proxy answers a Parse itself once the pool has not moved for 100 ms, lest a program wait for itself. It took the pool for stalled whenever no login was under way.
That is also so in the pause after a broken login, and before the scheduler's next turn if the proxy was short of CPU.

**Fix.** The scheduler's last turn must have left the queue waiting, with no login under way or about to be tried again. One that the server has refused is not counted on.

**Cost.** While logins keep breaking without an answer from the server, a Parse waits as any request does.

**Test.** `TestAParseWaitsForTheServerWhileThePoolCanGrow` in `internal/relay`.
