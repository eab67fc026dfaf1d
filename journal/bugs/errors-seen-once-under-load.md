# Two errors that the checker met once on seven nodes

Status: open
Cases: none

**Found by** [the checker](../checker.md#after-the-last-fixes), in 266,557 transactions on commit 5af23d3. Neither lost or doubled a write, and neither has been reproduced.

| How it showed | Cause |
|---|---|
| A standby was killed, with no failover. After `BEGIN; SET LOCAL transaction_isolation = 'read committed'`, which took 0.4 s, an insert got 40001: its replay had given other results | Not traced. The proxy logged no loss of the primary |
| During a failover, `COMMIT AND CHAIN; select lastval() ...` committed, and then got 55000 for a lost value. The checker took the whole request for undone | By the record, the commit stood and the error was the second statement's. Other errors of the proxy's become 08007 once part of a request has committed, and this one does not |

**Not tried.** Either.
