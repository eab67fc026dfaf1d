# CONNECTION LIMIT does not count clients

Status: fixed
Cases: `connection_limit_counts_backends`, D43 (the limit)

**Found by** the developers, and since reproduced. A role with a `CONNECTION LIMIT` of 2 had three clients.

**Cause.** The server counts backends, and no proxy counted a role's clients across the fleet.

**Left at first,** since a role with a limit of 20 and a thousand pooled clients works behind PgBouncer. But in a fleet it did not work well either: one proxy took the backends,
and with a limit of 3, 823 of 866 statements were refused. The changelog gives the upgrade step.

**Fix.** [The primary's agent counts the clients](../connection-limits.md) for each login that has a limit.

**Test.** `TestConnectionLimitsCountTheFleetsClients`.
