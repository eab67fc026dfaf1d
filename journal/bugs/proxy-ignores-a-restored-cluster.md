# A running proxy ignores a new cluster whose epoch is lower

Status: open
Cases: `proxy_ignores_restored_cluster`

**Found by** a tester of the operator's tools, a model.

**How it shows.** One backup is founded as a cluster twice, with a switchover in between. A proxy that ran throughout gives 57P03 until it is restarted. Nothing is lost.

**Cause.** `apply` in `control/client/client.go` drops an update of a lower epoch before it asks which cluster sent it.

**Not tried.** The relay takes epochs to rise, so following a lower one is no small change. The manual's restore stopped only the agents, and now stops the proxies too.
