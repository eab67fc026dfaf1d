# asyncpg's prepare held a backend while its session was idle

Status: fixed
Cases: `asyncpg_prepare_holds_backend`

**Found by** the tester of clients, a model. Sixteen connections each prepared a statement on a budget of 10, and the last got 53300.

**Cause.** A Parse, Describe and Flush with no Sync left the attempt started, though nothing was bound.

**Fix.** Such a session gives its backend up after 250 ms of silence, or 10 ms if others queue. To do so at the Flush would have every first use of a statement queue twice.

**Cost.** The locks that the Parse took go early, as if a Sync had come.

**Test.** The kind "described with no Sync" in `TestSessionStateHoldsNoBackend`.
