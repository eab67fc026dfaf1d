# A setting that code had skipped read as empty, and not as NULL

Status: fixed
Cases: `skipped_set_reads_empty`, `skipped_set_after_a_write`, `skipped_set_fails_reading_block`, `skipped_set_beside_set_local`, `skipped_set_in_a_call` and `cleared_setting_fails_block` pass; `each_connection_uses_up_backends` and `skipping_block_always_runs_twice` too, and `skipped_set_beside_a_handler`, `skipped_set_under_execute` and `failed_call_makes_setting`

**Found by** the developers' reading. A function set `app.tenant` only if asked to. A session that had not asked then read `''`.

**Cause.** On a backend that knew the name, a skipped call leaves what a call with `''` does. The proxy guessed that the name had been made.

**First fix.** While the session lacks such a name, the proxy gives it a marker as its local value for the one statement whose code may make it. If the marker is still there, the code skipped it. That works after a write, in a pinned session and for local changes, and nothing runs twice.

**Wrong guess.** The first fix started the transaction over on a backend that had never had the name. Two testers, both models, found that a block which had read before then got 40001 with no fault, since its reads differed.

**Elsewhere.** Such a statement is a piece of its own in a Query, since the rest may read the setting, and a `SET LOCAL` or `LOCK` beside it kept it from having a marker. Code that uses a cursor gets no marker, since the cursor's query could read it (`skipped_set_in_one_query`). A `SET` that failed counted as making its name, as did a statement with a mistake in its text, and neither does now. A session that bound a name which the server converts was pinned without first leaving a backend that knew others' names; the tester of the sessions, a model, found that (`latin1_name_defines_others`).

**Where a marker cannot tell.** Code that could read the marker must not be given it. An exception handler, a `SET` clause or an error brings it back after a change, and a procedure that commits or a cursor outlasts it.
At first the transaction started over on a backend that had never had the name, if its client had seen nothing, and otherwise the guess stood. That also [ran failed statements twice](trapped-timeout-runs-again.md).

**Fix.** The name is then *unknown* in that session, and a read that could tell NULL from `''` gets 55000. [The design](../unknown-settings.md) says how that is kept rare. The marker now also serves SQL's `EXECUTE`, a bound name, and a `set_config` under a `WHERE`, where the proxy had guessed too.
Two cases demanded NULL. They now take 55000 from the first session, and demand NULL from the next.

**Undone.** The first form also read the setting ahead of a block's first reply, and moved for local changes too. The tester of that fix, a model, showed what it did to pooling.
A session whose trigger always skipped the name ran every block twice on a new backend: 100 rows took 150 serial numbers and 52 logins. 100 short sessions that met a local change cost 100 to 244 logins, and not 4.

**What would not work.** No SQL makes a backend forget a name, and a rollback leaves no trace of a change to a setting, so the backend is in the same state either way. A marker beside a handler only turns the guess round, to the NULL on which a policy shows more. Beginning every block on a backend that lacks all the names which stored code may set would be exact, but an application that connects for each request would open a backend for each. These were argued and not built.

**Test.** The scripts "skipped setting", "skipped setting after a write", "SET that fails" and "setting whose bound name is converted" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn`, `TestASessionThatFollowsAnotherOnItsBackend`, `TestOrdinaryTriggersAndJobsStayOnTheirBackend`, `TestCodeThatNoMarkerCanFollowMakesOnlyWhatItReaches` and `TestASettingThatMayHaveBeenMadeIsNeverGuessed`, in `test/protocol`.
