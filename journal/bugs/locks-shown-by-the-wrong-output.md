# The proxy misjudged which output had shown a client its locks

Status: fixed
Cases: none

**Found by** the developers, when a trial [held every reply](direct-connections-cut-waits.md), and by reading the code beside it.

**Cause.** A transaction is replayed on the same primary only if its client has been told of no lock.

- While replies are held, a notice could wait for its proof as a later write's tag came in. The client then got only the notice, but counted as knowing of the write, and a lost backend gave it a needless 40001.
- A row that was passed on in parts did not count at all. After such rows of a `SELECT ... FOR UPDATE`, and before its tag, a lost backend was replayed although others could have had the locks.

**Fix.** What output shows is noted when it is set aside for the client, and a part of a row counts like a whole one.

**Test.** `TestAHeldNoticeTellsOfNoLockThatCameAfterIt` and `TestARowInPartsTellsOfItsLock` in `internal/relay`.
