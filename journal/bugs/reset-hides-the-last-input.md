# A reset hides a client's last input from a new worker

Status: open
Cases: `write_and_reset_reach_no_worker`

**Found by** the developer of [the checkpoint's fields](checkpoint-omits-session-state.md), and shown by their tester, both models. A client sends a write and resets its connection, and the worker dies before the write is in a checkpoint. The write, which was never acknowledged, is dropped.

**Cause.** A successor finds its place in the stream by the kernel's counts, which a reset socket lacks. So it reads no more from it.

**Fix.** None yet. To read on from an unknown place could run part of a request.
