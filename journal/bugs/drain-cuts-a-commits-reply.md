# A stopping proxy cut off the reply to a write that had committed

Status: fixed
Cases: `drain_cuts_a_commits_reply`

**Found by** a tester of drains, a model. An `INSERT` that returned megabytes was stored, and its client saw only a closed connection.

**Cause.** A session ends once its reply is buffered, and the process exited 50 ms after its last session. So did the old process in an upgrade.

**Fix.** Both first wait until no closing connection has output left. A client gets about 7 s to read it, as at any session's end.

**Cost.** A client that does not read adds that time to a stop.

**Test.** The case, in `test/known/fixed`. It covers the drain, and not the upgrade.
