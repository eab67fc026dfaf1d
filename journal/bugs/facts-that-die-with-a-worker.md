# Three facts die with a worker

Status: open
Cases: `terminate_undone_by_a_quick_worker`, `write_then_reset_lost_at_a_workers_death`, `idle_timeout_restarts_in_a_new_worker`

**Found by** the developer of [a new worker's recovery](new-worker-has-fewer-facts.md), and shown by its tester, both models. Each case fails on e453cbd too.

| What shows | Cause |
|---|---|
| A write whose backend was terminated directly runs again | The FATAL went with the worker, and a backend that is gone tells nobody why. Only a write that was unwatched for 3 s is refused |
| The write of a client that left by a reset or a TLS alert is dropped | A checkpoint lasts as long as its socket, and only a half-closed one is kept |
| `idle_session_timeout` starts over | A checkpoint does not say since when its session has been idle |

**Fix.** None yet. Refusing every interrupted write would close the first, and give 40001 at each worker's death.
