# Under Patroni, a cancel beats the shield of a subscription's worker

Status: open
Cases: `patroni_unshielded_worker`

**Found by** the fixer of [the cancelled worker](cancelled-worker-confirms.md), a model, as that fix's limit. `patroni_cancelled_worker` later met it once on busy cores, and now waits for the shield.

**Cause.** A cancel ends the worker's wait for the standbys, and it confirms the commit to the publisher. Only the agent can block that signal, and only once it has seen the process.
A loss takes a direct cancel or terminate while the agent is away, or in a subscription's first 0.1 s, and then a failover before the standbys have the commit.

**Attempt.** A protection that needs no agent must be a setting. With `wal_receiver_status_interval = 0` on the primary the cancelled worker kept silent, but confirmed the row after 29.9 s, at the reply that half of either side's timeout forces.
With both timeouts off too, a dead publisher would go unnoticed, and nothing would ever be confirmed. That entry has the designs that were only argued.

**Control.** [Patroni alone does the same](../patroni-alone.md), so it is a limit in the manual.

**Reviewed** by a reviewer of the tests, a model. Agreed that the attempt was real and failed. No other way is known that needs neither the agent nor a hand in the server's start.
