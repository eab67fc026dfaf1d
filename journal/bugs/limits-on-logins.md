# CONNECTION LIMIT does not count clients

Status: no bug
Cases: `connection_limit_counts_backends`, D43 (the limit)

**Found by** the developers, and since reproduced. A role with a `CONNECTION LIMIT` of 2 had three clients.

**Cause.** The server counts backends, and no proxy counts a role's clients across the fleet.

**Left on purpose.** A login of such a role could take a census first. But commit 3599dc4 documents that the limit counts server connections.
A role with a limit of 20 and a thousand pooled clients works today, as behind PgBouncer, and would then be locked out.

[The manual](../../docs/compatibility.md) lists it as a difference, and the case has been removed.
