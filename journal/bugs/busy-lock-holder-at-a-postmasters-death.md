# A busy holder of an advisory lock ends at the postmaster's death

Status: open
Cases: `busy_lock_holder_at_a_postmasters_death`

**Found by** the tester of the core, and shown by another tester, both models. Six holders got 08006 in 13 kills of the postmaster or its gate. The case fails on e453cbd too.

**Cause.** The agent kills the backends that are left. One with a request unread resets its connection. Off the loopback a reset may follow a lost FATAL, after which the locks would have been free, so the proxy makes no claim.

**Fix.** None has been tried. The old primary's agent knows which backends it has killed, and could tell the proxies. The error is explicit, and no lock is held twice.
