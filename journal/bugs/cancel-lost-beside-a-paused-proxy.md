# A cancel spared a request that its proxy read late

Status: fixed
Cases: `cancel_lost_beside_a_paused_proxy`

**Found by** the tester of the core, a model. A write was sent to a paused proxy, and cancelled through another. It ran and committed.

**Cause.** A cancel from another proxy spares requests that began after it, and a request began when the proxy read it.

**Fix.** The proxy first reads what the session's socket holds. If the kernel says that all of the input came in time, the cancel applies.
The kernel dates only the last input, to 10 ms. So such a request is still spared if its client has sent more since the cancel, or the session is just then moving between workers.

**Cost.** A turn of the loop for each cancel from another proxy, and two system calls where the session is.

**Test.** The case.
