# A new worker waits for a verdict past a request's limit

Status: open
Cases: `new_worker_waits_past_the_limit`

**Found by** the developer of [the checkpoint's fields](checkpoint-omits-session-state.md), and shown by their tester, both models. A worker died 9 s into an outage, and a write got its 08007 after 10.2 s.

**Cause.** `TakeOver` gives each session at least a second, so that a commit whose fate can be known does not get 08007.

**Fix.** None yet. The second could be withheld from a request that had spent its time before the worker died. The simulation allows it, by `judgesTo`.
