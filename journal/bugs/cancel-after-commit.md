# A write that had committed was answered with 57014

Status: fixed
Cases: `cancel_after_commit`

**Found by** the tester of commits, a model. The client was slow to read the last rows, and cancelled.

**Cause.** A session that had only its Sync left to answer was taken for one whose statement had yet to start.

**Fix.** Such a cancel waits, and lapses with the request. That costs nothing.

**Test.** The scene "a slow client cancels what has committed" in `internal/relay/simulation`.
