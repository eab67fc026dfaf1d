# CONNECTION LIMIT does not count clients

Status: open
Cases: `connection_limit_counts_backends`, D43 (the limit)

**Found by** the developers, and since reproduced. A role with a `CONNECTION LIMIT` of 2 had three clients.

**Cause.** The server counts backends, and no proxy counts a role's clients across the fleet.

**Not tried.** A login of such a role could take a census first.

**Test.** An expected failure in `test/known`.
