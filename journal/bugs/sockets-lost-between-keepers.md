# Sockets on their way to a new worker closed with the keeper

Status: fixed
Cases: `keepers_death_in_an_upgrade_closes_sessions`, `restart_after_keepers_death_closes_sessions`

**Found by** a reviewer of the code and the tester who checks clients' records, both models. Up to 32 connections closed without a word. In the tester's run two of them had a write that had committed.

**Cause.** A worker closed its copy of a socket as it passed that on, so for a moment only the keeper had one. It took no second fault: after 1 s a stand-in moves the sessions to a worker of its own,
and it exits as soon as the supervisor's new process comes.

**Fix.** The sender keeps a copy until the other has taken the session, and passes it again to any new keeper. The receiver takes each socket once, and the keeper takes the two words in either order.

**A guess that lost.** To have the stand-in wait until the old worker has gone. A pinned session can keep that for long, and the supervisor's process would heed no signal meanwhile.

**Cost.** One more system call and descriptor for each session in transit. The copy is given up after a second, so a receiver that stalls that long, as its keeper dies, can still lose it.

**Test.** `TestASocketInTransitOutlivesTheKeeper` in `internal/keeper`.
