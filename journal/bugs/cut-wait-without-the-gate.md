# Without the gate, a cancelled commit was shown and then lost

Status: fixed
Cases: `cancel_without_the_gate_shows_commit`

Found by a reviewer of the code, a model.

**How it showed.** On a host where [the gate](../log-gate.md) cannot work, a direct connection cancelled a commit's wait. A client of a proxy counted the row, and a failover lost it. There was only a warning.

**Cause.** The agent took the server's word that what it shows has waited, with or without a gate.

**Fix.** While its server has none, the agent has the proxies hold each reply until the quorum has the log, as under Patroni.

**Cost.** On such a server only, transactions take [about three times as long](direct-connections-cut-waits.md), and none takes a step while the standbys are down.

Such a server also [refuses a direct `ALTER SYSTEM`](ungated-alter-system-lost.md).

**Test.** The case, in `test/known/fixed`.
