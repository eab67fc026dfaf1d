# Why a backend ended dies with its worker

Status: fixed
Cases: `terminate_undone_by_a_quick_worker`, `failover_forgets_a_terminate` and `lone_read_of_its_pid_fails_after_a_terminate`

**Found by** the developer of [a new worker's recovery](new-worker-has-fewer-facts.md), and shown by its tester, both models. A write whose backend was terminated directly runs again. The case fails on e453cbd too.

**Cause.** The FATAL went with the worker, and a backend that is gone tells nobody why. Only a write that was unwatched for 3 s was refused.

**Fix.** The server counts each database's terminated sessions. The primary's agent reads that every 5 s, before each signal of its own, and for a new worker's verdict, and takes its own signals off.
If another's has been counted in the last 13 s, the write gets 40001 in place of a second run.

**Considered.** Refusing every interrupted write needs no evidence, but gives 40001 at each worker's death.

**Limit.** The count names no backend. A terminate can pass for the agent's if both hit one backend in the same moment, or if the agent has in the last seconds signalled one that was ending anyway.
An agent of commit e453cbd does not count. As without a worker's death, a failover forgets a terminate.

**Cost.** A query every 5 s on each server. If a worker dies within 18 s of any direct terminate in a database, or of the agent's start after one, its interrupted writes there get 40001.

So does a lone read that only the primary can answer, such as one of `pg_backend_pid()`, as a tester, a model, showed. A checkpoint does not tell it from a write. No fix has been tried.

**Test.** The case, in `test/known/fixed`. `TestWorkerDiesAtEveryMessage` in `test/commit` shows that the agent's own signals bar no second run.

**Closed by [the door](../one-door.md).** By default no application or operator's role can terminate a backend past the proxies. A backend that the agent finds alive is not taken for terminated.
