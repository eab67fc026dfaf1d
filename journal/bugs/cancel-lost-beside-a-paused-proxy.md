# A cancel spared a request that its proxy read late

Status: partly fixed
Cases: `cancel_lost_beside_a_paused_proxy`, `late_cancel_behind_more_input` (open), `cancel_through_a_cut_off_proxy` (open)

**Found by** the tester of the core, a model. A write was sent to a paused proxy, and cancelled through another. It ran and committed.

**Cause.** A cancel from another proxy spares requests that began after it, and a request began when the proxy read it.

**Fix.** The proxy first reads what the session's socket holds. If the kernel says that all of the input came before the cancel, the cancel applies.
The kernel dates only the last input, to 10 ms. So such a request is still spared if its client has sent more since the cancel, or the session is just then moving between workers.

**Wrong guess.** The first fix also took input from the 0.5 s for which an agent waits for the proxy. Its tester, a model, showed that this hit the next statement of a client that did not wait for its cancel to end.
That time is now taken off, even from a cancel that had to wait for an agent or a link, which so spares a request that was sent in the 0.5 s before it and read late.

**Tried for the open case.** `SO_TIMESTAMPNS` should date each read. But the kernel merges unread segments and keeps the later date: of two writes a second apart, the first byte had the time of the second.
So the proxy cannot tell that case from one in which both requests came after the cancel, and to stop the wrong statement is worse than to miss one.

**Tried next.** `epoll` lists descriptors in the order in which they became ready, also while its process is stopped. In a small program a timer's place in that list told the two cases apart.
To date a socket's first byte so takes about 40 timers in every loop, 250 ms apart, and a record of which request began with that byte. It was not built: it would wake idle proxies and change the loop of all traffic, for a pause that meets a cancel and a pipeline.

**Across a partition** no fix is possible. The tester of the core, a model, lost 25 cancels that had gone to a proxy which was cut off. That had no path to the session's proxy or to the primary,
and a CancelRequest has no reply that could say so. It tries for 10 s, or until an agent on its own side has taken the cancel.

**Cost.** A turn of the loop for each cancel from another proxy, and two system calls where the session is.

**Test.** The cases.
