# A transaction that had asked for one row was not replayed

Status: fixed
Cases: `asyncpg_fetchrow_not_replayed`

**Found by** the second tester of the proxy, a model. After [the fix for suspended portals](replay-rests-on-more.md), an asyncpg transaction whose last call was `fetchrow` or `fetchval` got 40001 on any busy cluster. No release had this.

**Cause.** asyncpg executes the unnamed portal with a limit of 1 and never resumes it. The server says PortalSuspended, and the proxy took the client for one that relies on that snapshot.

**Fix.** If that is the only way in which the transaction has asked for some rows, the replay goes ahead, and an Execute that resumes such a portal gets 40001.

**Cost.** A client that does resume one gets 40001 even if nothing was committed meanwhile.

**Test.** The two "first row" cases of `TestMoreIsReplayedIfNothingHasBeenCommittedSince` in `test/commit`.
