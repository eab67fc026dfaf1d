# Restoring a dump locked the agents out

Status: fixed
Cases: `dumpall_locks_agents_out`

Found by the tester of the operator's tools, a model.

**How it showed.** After a `pg_dumpall` was restored into a new cluster, the next failover never ended.

**Cause.** The dump sets the password of `holdfast_agent`, which comes from the old cluster's secret. The agent set it only once, and had no other way in.

**Fix.** The primary's agent reads the verifier with each status, and puts its own back. The primary can be lost in those 50 ms. So when its password is refused, an agent
logs in to its own server by a certificate, from an address that nothing else uses. That is enough to promote it, and it then puts the password back.

**Cost.** One more lookup in each status. The verifier that 3599dc4 made is replaced once, with a warning. A server without the cluster's certificates has only the first half.

**Tests.** `TestADumpIsRestoredIntoAClusterThatThenFailsOver` runs the manual's commands. `TestAStandbyIsPromotedThoughTheAgentsPasswordHasChanged` loses the primary in that window. [IPv6](ipv6-agent-locked-out.md) came later.
