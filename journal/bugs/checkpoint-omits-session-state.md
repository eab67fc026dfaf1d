# A checkpoint left out state that nobody had asked about

Status: fixed
Cases: `idle_timeout_restarts_in_a_new_worker`, `write_then_reset_lost_at_a_workers_death`

**Found by** the developers of a new worker's recovery and its tester, all models: by reading each field of a session, and by killing workers in the relay's simulation.

**Cause.** A checkpoint is a hand-picked part of a session. No test asked about the rest, and the simulation never made a successor.

**Fix.**

| After a worker's death | Cause | Now |
|---|---|---|
| Both idle timeouts started over, and `state_change` went back to the login. An upgrade did the same | The last reply's time was not kept | It is |
| The write of a client that had left by a reset or a TLS alert was dropped | Only a half-closed socket stayed kept | Any does while its input may yet commit. A successor runs what the checkpoint has, and reads no more |
| A listener's `SET` got a ReadyForQuery and no tag | The proxy had done it, and held the tag while it waited for the hub | The tag is sent at once |
| One request got two errors | The refusal after many deaths raised a lost transaction's error, and left it owed | It is raised once |
| A request waited for a primary past its limit | Its wait was not kept while it awaited an inherited verdict, if it had come during a replay, or if each worker lived only a moment | It is |
| A commit was acknowledged without its deferred triggers' notices | Only a failover asked `mayLackNotices` | Both give 08007 |

**Cost.** The checkpoint after each request reads the clock, and is eight bytes longer. That was not measured.

**Fixed later.** [A reset socket's last input](reset-hides-the-last-input.md), [the wait for a verdict](new-worker-waits-past-the-limit.md), and [a successor's own decision](successor-decides-by-itself.md).

**Test.** `fates_test.go` in `internal/relay` declares each field, and `fields_test.go` holds it to the code. `TestPromisesHoldWhenWorkersDie` in the simulation, `resumefacts_test.go`, and `TestWorkOutlivesAResetAndThenItsProcess` in `internal/netloop`. Both cases are in `test/known/fixed`. The TLS alert has no test, and held when tried by hand.
