# A long queue was served at its deadline, so its answers came after it

Status: fixed
Cases: R3, K26, `queue_served_at_its_deadline`

**Found by** the drill on separate machines. Two kills during an overload of single writes left 1,768 statements over 10 s, against 419 on 3599dc4. Those that were read had been acknowledged after 10.15 to 10.52 s.

**Cause.** A request could wait 9.5 s, and then still had to run and to wait for the standbys. An overloaded queue is cut once it has moved steadily for 5 s, but a failover starts that count again.
Meanwhile the queue grows to the limit, and since the oldest goes first, every request that is served starts at its last moment. Any that takes the slow new primary more than 0.5 s is late.
Also, a held reply's limit was put off whenever the quorum made progress, however long its request had waited before.

**A wrong guess.** The commit mode had flapped in that run, and was suspected. It is not needed: the case shows the same 10.35 and 10.41 s without it. Flapping makes a write slower, which may be why there were more. Why it flapped was not found.

**What did not reproduce it.** Five runs of the drill on one machine, with up to 16,000 sessions, `commit_delay` and a small `wal_buffers`. Three were so overloaded that p99 reached 6 to 9.6 s, and no statement took 10 s: once started, a write took under 0.5 s.
The case has 300 clients whose insert takes 0.9 s, and freezes the primary 4 s into their queue. It failed 3 times of 3, and passed 3 of 3 with the fix.

**Fix.** A request that has queued for a second, in a queue that moves, is refused once it has less than 2 s left. Progress of the quorum gives no more time to a request that had already waited for a second.

**Cost.** In such an overload 53300 comes after 7.5 s, not 9.5 s. As many requests are served. A commit that has queued, and whose standbys then lag by the rest of the 9.5 s, gets 08007 where it got a late acknowledgement.

**What is left.** A statement that takes the server itself over 2.5 s, as behind a row lock, can still pass 10 s in all. The run on separate machines has not been repeated.

**Tests.** `TestALongQueueLeavesItsRequestsTimeToRun` and `TestAReplyThatIsHeldAfterALongWaitIsRefusedInTime` in `internal/relay`.
