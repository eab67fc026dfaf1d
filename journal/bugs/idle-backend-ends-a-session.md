# Terminating an idle backend ended the session that got it next

Status: fixed
Cases: none

**Found by** one failure of `TestRandomProgramsWhileBackendsChangeHands`, whose rig terminates idle backends on a direct connection. A neighbour got FATAL 57P01 after its `BEGIN`.

**Cause.** The proxy handed the backend out before its FATAL had arrived, and took that for an operator's terminate of the session's work. One for a statement that waits for a lock looks just the same, and [must not be undone](terminate-undone.md).

**Fix.** An attempt on an idle backend of the primary starts with a Close of a statement that does not exist. That cannot wait, and a server sends the replies that it has kept ahead of a FATAL. So a FATAL with no CloseComplete before it proves that nothing has run, and the request goes to another backend, even one that could not be replayed. Any later FATAL is the session's, as before.

**Cost.** One message of 20 bytes and a reply of 5 for each such attempt, in the packets that were sent anyway. It was not measured.

**Tests that changed.** `pgtest.Client.Terminate` also waits until no proxy lists the backends. Two tests of the relay made up a FATAL that overtook the replies before it, which no server does. Two seeded tests held only by the luck of their seeds, and failed once every schedule had shifted: one gave a standby 500 turns to catch up by chance, and one stopped its clock while the write of a client that had left was still waiting for a lease. Both now wait for that.

**Test.** `TestABackendThatWasTerminatedWhileIdleEndsNoSession` in `internal/relay`, and `TestATerminatedBackendEndsOnlyWorkThatItHasBegun` in `test/protocol`, which freezes the backend to force the race.
