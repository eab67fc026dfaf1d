# A reset hides a client's last input from a new worker

Status: fixed
Cases: `write_and_reset_reach_no_worker`

**Found by** the developer of [the checkpoint's fields](checkpoint-omits-session-state.md), and shown by their tester, both models. A client sends a write and resets its connection, and the worker dies before the write is in a checkpoint. The write, which was never acknowledged, is dropped.

**Cause.** A successor finds its place in the stream by the kernel's counts. A FIN counts as a byte, and a reset socket's state does not say whether one came. So the successor read no more from it.

**Fix.** The socket's pending error says so: it is `EPIPE` after a FIN, and otherwise `ECONNRESET`.

**Limit.** The kernel gives that error once. If a worker has had it and dies before its next checkpoint, later input is still dropped.

**Cost.** Three system calls for each reset socket that is inherited.

**Test.** The case, in `test/known/fixed`.
