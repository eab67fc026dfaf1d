# An ALTER SYSTEM on a direct connection can be answered, and then lost

Status: open
Cases: `direct_alter_system_lost`

**Found by** the developers, and since reproduced.

**Cause.** When the server answers, the value is in one file on one host, and in no log. If that host is lost before its agent has spread the value, no other has anything to go by.

**Tried.** The statement takes no lock that SQL can hold, and fires no trigger. But it opens `postgresql.auto.conf` for writing once the new text is in the temporary file, so a kernel's read lease on that file holds it.
On PostgreSQL 18 it did, and the new text could be read meanwhile. After 45 s the kernel broke the lease, and the server answered.

**No whole fix is possible.** The lease ends with its agent, or 45 s after that stands still, and the server then answers as before. Each statement also puts a new file in place, which has no lease until the agent takes one.
So it would only narrow a gap of some milliseconds, and it was not built. Only refusing the statement would close it. `allow_alter_system` does that from PostgreSQL 17 on, but for the proxies' clients too.

**Test.** The case is an expected failure in `test/known`.
