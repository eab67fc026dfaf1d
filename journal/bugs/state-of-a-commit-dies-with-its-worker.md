# A new worker went on with state that a commit had changed

Status: fixed
Cases: `free_text_setting_lost_at_a_workers_death`, `discarded_lastval_returns_in_a_new_worker`

**Found by** the tester of clients, a model. After a worker's death in a COMMIT, a setting that free text had changed had its old value, and `lastval` gave a value from before `DISCARD SEQUENCES`.

**Cause.** What free text has set was asked in the commit's packet, so the commit's checkpoint came before the answer. And no checkpoint had the `DISCARD`.

**Fix.** The commit waits for that answer, so either recovery knows of the change, and ends the session with 08006. The checkpoint has the `DISCARD`.

**Cost.** A round trip to the primary for a transaction that has run free text, or other code whose settings are not known by name.

**Test.** `TestACommitWaitsToHearWhatFreeTextHasSet` and `TestASuccessorKnowsThatSequencesWereDiscarded` in `internal/relay`. The cases pass too, but stall replication, which was unsteady under load.
