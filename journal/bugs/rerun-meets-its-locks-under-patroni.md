# Under Patroni, a second run met the locks of the first

Status: fixed
Cases: `agent_restart_rerun_meets_its_own_locks`

**Found by** a tester (a model). After a restart of the primary's agent, `pg_try_advisory_xact_lock` gave false and `SKIP LOCKED` found no jobs, with no rival and no error.

**Cause.** A new epoch stood in for the fence of a backend that could commit nothing. But under Patroni an epoch can end while its server runs, and that backend keeps its locks until its statement ends.

**Fix.** Only an epoch of another primary stands in for the fence. On the same node, the session waits for the agent to end its backend, as within an epoch.

**Test.** Those cases, in `test/known/fixed`.
