# An ALTER SYSTEM on a direct connection could be answered, and then lost

Status: fixed
Cases: `direct_alter_system_lost`

**Found by** the developers, and since reproduced.

**Cause.** When the server answers, the value is in one file on one host, and in no log. If that host is lost before its agent has spread the value, no other has anything to go by.

**Tried.** The statement takes no lock that SQL can hold, and fires no trigger. But it opens `postgresql.auto.conf` for writing once the new text is in the temporary file, so a kernel's read lease on that file holds it.
On PostgreSQL 18 it did, and the new text could be read meanwhile. After 45 s the kernel broke the lease, and the server answered.

**Why that was not enough.** The lease ends with its agent, or 45 s after that stands still, and the server then answers as before. Each statement also puts a new file in place, which has no lease until the agent takes one.
So it would only narrow a gap of some milliseconds, and it was not built.

**Fix.** The gate [holds the rename](../server-settings.md#holding-the-statement) until the agent has a quorum for the new file, and fails it after 9 s.

**Test.** `TestADirectAlterSystemWaitsForTheStandbys` in `internal/agent`. The case used to demand success while the agent was frozen. It now takes an error for an answer then, and demands success while the agent runs.
