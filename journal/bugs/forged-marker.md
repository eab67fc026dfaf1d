# Any role could forge, spoil or block the evidence of another's commit

Status: fixed
Cases: `forged_marker`, `unreadable_marker`, `guard_lock_blocks_verdicts`, `guard_lock_taken`

**Found by** the tester of the guards, a model. A lost COMMIT was acknowledged, others got 08007 beside a healthy primary, and writes waited without end.

**Cause.** Tokens were a prefix and a counter. `pg_walinspect` does not quote a message's prefix, and one that could not be read ended the scan. Commits and the agent's barrier waited for an advisory lock that anybody can take.

**Fix.** A token is the counter enciphered under a key of the proxy's, which adds about 10 bytes to a marker. A record with a prefix that only looks like ours is passed over. The agent's barrier takes no lock. Each second the primary's agent ends any session that holds another's guard while somebody waits.

**Not covered.** A role that takes the locks again and again delays commits by a second each time, and one that [keeps them in a prepared transaction](prepared-guard-stops-commits.md) costs the waiting client its session.

**Test.** `TestOneTokenGivesAwayNoPartOfAnother` in `internal/relay`; `TestAStrangerCannotSpoilOrBlockAVerdict` and `TestWhoeverHoldsAnothersGuardIsEnded` in `internal/control`.
