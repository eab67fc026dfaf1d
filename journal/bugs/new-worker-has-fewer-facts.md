# A new worker recovered a session with fewer facts than a failover has

Status: fixed
Cases: `rerun_meets_its_own_locks`, `inherited_commit_reports_old_parameter`, `committed_request_keeps_old_statement`, `terminate_undone_by_a_new_worker`, `worker_death_restarts_the_wait`, `write_then_close_lost_at_a_workers_death`

**Found by** a reviewer of the code, a model. After a worker's death, `SKIP LOCKED` found none of five free rows and committed. A commit was acknowledged with its setting's old value, and `EXECUTE` ran a statement that a committed Query had replaced.
A terminated DELETE ran again, 57P03 came after 17 s, and the write of a client that had hung up was dropped.

**Cause.** The checkpoint was a hand-picked part of a session's work, and the successor had its own copy of the steps of a recovery.

**Fix.**

| Lacking | Now |
|---|---|
| The backend of a transaction with no commit under way | It is kept, and both recoveries call `Session.fence` first. Nothing runs again without that |
| What a commit does to reported settings | Both use `parametersIfCommitted` |
| Statements that `PREPARE` or `DEALLOCATE` changed ahead of an 08007 | They are lost state, and the session ends with 08006. A failover had the same mistake |
| How the backend ended | At first a write got 40001 if the dead worker's last turn was over 3 s ago. Now the agent is asked about terminates in all of that time, and the write runs again if there was none (`hung_worker_fails_an_unanswered_write`) |
| The request's waits, and the block's start | They are kept by the host's clock. A waiting request is checkpointed four times a second |
| A client that has hung up | Its connection stays open and kept while its input may yet commit, and can be taken over half closed |

**A wrong guess.** That a successor's wait could end only by its own verdict. A new epoch and the deadline both ended it in `decide`, which has no journal to go by there. The random deaths in `internal/relay` showed a request with no answer.

The first fix also let the inherited wait take the second that a new worker gets to reach an agent. A worker that took 5 s to start then gave 08007 at once.

**Cost.** One call to the agent for each interrupted transaction that is more than a lone read. A checkpoint of a session at work reads the clock; that was not measured.

**Not covered.** [Why a backend ended still dies with a worker](facts-that-die-with-a-worker.md).

**Test.** `resumefacts_test.go` in `internal/relay`; `TestAWriteOutlivesItsClientAndThenItsWorker` in `test/operate`; the second and third cases in `test/known/fixed`.

**Later** a tester, a model, found that a worker which died in an outage's first 2 s lost the time for which a request had run before it. A write of 3.5 s got its 08007 after 13 s (`new_worker_forgets_the_time_before_an_outage`).
The checkpoint of a request that has no backend now takes the outage for a long one. Its successor so has up to 5 s less, even if the outage is short. `TestTheTimeBeforeAnOutageCountsAcrossWorkers` shows it.
