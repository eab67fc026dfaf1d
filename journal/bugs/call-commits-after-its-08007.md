# A CALL committed after its client had had 08007 and looked

Status: fixed
Cases: `patroni_call_commits_after_08007`

**Found by** a reviewer of the code, a model. The client found no row, called again, and then there were two.

**Cause.** The proxy took a new epoch for a fence. Under Patroni a restart of the primary's agent is a new epoch, and the server runs on.

**Fix.** A statement that commits by itself, or acts outside its transaction, always waits for the agent to end its backend. Three more paths had the same mistake:

- A request that the proxy failed for a reason of its own, while such a statement ran, got 08007 with no fence.
- If no agent answered in time, the backend was left running. The proxy now has it ended as soon as one answers, and holds that database's new transactions meanwhile, for at most a second.
- A backend that never heard of its connection's end was not ended if its epoch was over.

**Considered.** A cancel sent straight to the server needs no agent, but one that lands in the wait for the standbys shows a commit that a failover can lose.

`client_connection_check_interval` was tried on a plain PostgreSQL 18. It stopped a `DO` block whose connection was closed, but not one whose client was only silent, as behind a cut link.
It would narrow the limit below, and the procedure would see a setting that is not its session's. It was not built.

**Limit.** While no agent answers, nothing can stop the backend. A look through another proxy in the moment after an agent returns, or on a direct connection before that, can still come first.

**Cost.** At a failover such a statement gets its 08007 when the new primary opens, and no longer when it is named.

**Test.** `TestAStatementThatCommitsByItselfIsStoppedBeforeItsClientCanLook` in `internal/relay`.

**Reviewed** by a reviewer of the tests, a model. Agreed only for a proxy that cannot reach the server either. If it can, it could log in as the same role and terminate the backend.
The objection to a cancel does not hold where [the gate](../log-gate.md) hides a commit whose wait is cut, nor under Patroni, where every reply is held. That is left to try.
