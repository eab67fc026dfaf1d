# `holdfast commits` named no client for a prepared transaction or a `CALL`

Status: fixed
Cases: `commits_omits_two_phase_commit`

Found by the tester of the operator's tools, a model.

**How it showed.** The connection's line had its earlier commit. The later one was only [counted apart](commits-leaves-some-out.md), with direct connections' and autovacuum's.

**Cause.** Such a transaction logs no marker.

**Fix.** The proxy logs a message that names the client: before `PREPARE TRANSACTION` with the xid, and ahead of a `CALL` or `DO` that may commit with the time. Neither is transactional, so no verdict takes one for a marker.
A prepared transaction gets a line like any commit, and also while it is open. A call gets a line with no xid, since nothing can be put into the transactions that it begins.

**Wrong guess.** Both first counted as the proxy's last commit, from which the span is measured. But another proxy's client can commit a prepared transaction an hour later.

A call that began before the span has [an entry of its own](commits-omits-a-long-call.md).

**Cost.** One more statement before a `PREPARE TRANSACTION`, and three before such a call, in the same packet.

**Tests.** The case, and `TestCommitsNamesTheClientsOfWorkThatHasNoMarker`.
