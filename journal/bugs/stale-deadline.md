# A wait that was over left its deadline for the next

Status: fixed
Cases: `slow_commit_gets_08007_at_once`

**Found by** the tester of the core, a model. A commit of over 10 s got 08007 within 0.1 s of a crash, with no try at a verdict.

**Cause.** Each wait for a primary set `work.due`, and only the sending of a statement cleared it. After a wait ahead of a commit or a reply, the server's own time ran against the next wait.

**Fix.** `park` clears it whenever a session that is not replaying turns to wait for its server or its client. The next wait gets what the request's earlier ones have left, which `waits` counts.

**Cost.** One comparison for each wait.

**Test.** `TestAWaitThatIsOverLeavesNoDeadline` in `internal/relay`.
