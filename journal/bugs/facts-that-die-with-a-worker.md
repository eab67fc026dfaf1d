# Why a backend ended dies with its worker

Status: open
Cases: `terminate_undone_by_a_quick_worker`

**Found by** the developer of [a new worker's recovery](new-worker-has-fewer-facts.md), and shown by its tester, both models. A write whose backend was terminated directly runs again. The case fails on e453cbd too.

**Cause.** The FATAL went with the worker, and a backend that is gone tells nobody why. Only a write that was unwatched for 3 s is refused.

**Fix.** None yet. Refusing every interrupted write would close it, and give 40001 at each worker's death.

**Reviewed** by a reviewer of the tests, a model. That refusal is a fix left to try, since it costs only availability.
