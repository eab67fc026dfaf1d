# A CALL committed after its client had had 08007 and looked

Status: partly fixed
Cases: `patroni_call_commits_after_08007`, `commit_after_08007_without_an_agent`, `commit_after_08007_without_a_login` (open)

**Found by** a reviewer of the code, a model. The client found no row, called again, and then there were two.

**Cause.** The proxy took a new epoch for a fence. Under Patroni a restart of the primary's agent is a new epoch, and the server runs on.

**Fix.** A statement that commits by itself, or acts outside its transaction, always waits for the agent to end its backend. Three more paths had the same mistake:

- A request that the proxy failed for a reason of its own, while such a statement ran, got 08007 with no fence.
- If no agent answered in time, the backend was left running. The proxy now has it ended as soon as one answers, and holds that database's new transactions meanwhile, for at most a second.
- A backend that never heard of its connection's end was not ended if its epoch was over.

**Considered.** A cancel sent straight to the server needs no agent, but one that lands in the wait for the standbys shows a commit that a failover can lose.

`client_connection_check_interval` was tried on a plain PostgreSQL 18. It stopped a `DO` block whose connection was closed, but not one whose client was only silent, as behind a cut link.
It would narrow the limit below, and the procedure would see a setting that is not its session's. It was not built.

**Without an agent.** A reviewer of the tests, a model, noted that a proxy which reaches the server needs none. So a second before the 08007 is due, the proxy logs in as the
backend's role and terminates it, and tries again until the backend is gone or an agent answers. A write whose commit had been sent behind it had the same fault, and gets the same.
Like the agent, the proxy takes the commit's guard first, and spares a backend that waits for the standbys. A new worker has the servers' addresses from the last.

**Limit.** The client must be answered within 10 s, so the backend can outlive the 08007 if the proxy cannot log in either: it is cut off, the role is at its `CONNECTION LIMIT`, or
only an agent can vouch for the role, as with a certificate or a changed password. So it can if `pg_terminate_backend` is revoked, or its commit record is being written. [A commit that is slow before that](slow-commit-outlives-its-08007.md) is ended.

**Cost.** At a failover such a statement gets its 08007 when the new primary opens, and no longer when it is named. A proxy that terminates backends has one connection beyond its share meanwhile.

**Test.** `TestAStatementThatCommitsByItselfIsStoppedBeforeItsClientCanLook` in `internal/relay`, and the second case, in `test/known/fixed`.
