# Under Patroni, a direct consumer can stream before its slot is judged

Status: open
Cases: `patroni_direct_consumer_has_gap`

**Found by** a model, while it fixed [the gap in a permanent slot's stream](patroni-slot-skips-commits.md).

**Cause.** Patroni promotes a server that has a copy of the slot, and the agent learns of that only afterwards. Until it drops the slot, a consumer can resume at a position of the old timeline, and the server passes over the commits below it.
The case freezes the agents to hold that window open, and writes directly, since no proxy serves yet.

**Attempts.** That fix drops the slot ahead of the first barrier, and cuts off a consumer that was quicker. So the consumer gets an error, but may have passed on rows from beyond the gap by then.
A connection through a proxy has no such window, but nothing makes a consumer use one. The other ways in that entry were only argued.
