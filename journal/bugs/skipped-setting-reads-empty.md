# A setting that code had skipped read as empty, and not as NULL

Status: open
Cases: `skipped_set_reads_empty`, `skipped_set_after_a_write`, `skipped_set_fails_reading_block`, `skipped_set_beside_set_local`, `skipped_set_in_a_call` and `cleared_setting_fails_block` pass; `each_connection_uses_up_backends` and `skipping_block_always_runs_twice` too; `skipped_set_beside_a_handler`, `skipped_set_under_execute` and `failed_call_makes_setting` show what is left

**Found by** the developers' reading. A function set `app.tenant` only if asked to. A session that had not asked then read `''`.

**Cause.** On a backend that knew the name, a skipped call leaves what a call with `''` does. The proxy guessed that the name had been made.

**Fixed in part.** While the session lacks such a name, the proxy gives it a marker as its local value for the one statement whose code may make it. If the marker is still there, the code skipped it. That works after a write, in a pinned session and for local changes, and nothing runs twice.

**Wrong guess.** The first fix started the transaction over on a backend that had never had the name. Two testers, both models, found that a block which had read before then got 40001 with no fault, since its reads differed. Only a transaction whose client has seen nothing starts over now, and only where no marker can be used.

**Elsewhere.** Such a statement is a piece of its own in a Query, since the rest may read the setting, and a `SET LOCAL` or `LOCK` beside it kept it from having a marker. Code that uses a cursor gets no marker, since the cursor's query could read it (`skipped_set_in_one_query`). A `SET` that failed counted as making its name, as did a statement with a mistake in its text, and neither does now. A session that bound a name which the server converts was pinned without first leaving a backend that knew others' names; the tester of the sessions, a model, found that (`latin1_name_defines_others`).

**Where a marker cannot tell.** Code that could read the marker must not be given it. An exception handler, a `SET` clause or an error brings it back after a change, and a procedure that commits or a cursor outlasts it. Only a backend that never had the name can tell then:

| Code | What the proxy does, if the client has had no reply in that transaction |
|---|---|
| A procedure that commits, or a cursor's query | Begins on such a backend |
| With a handler or the like | Reads the setting before the next statement or the commit, and starts over there if that is empty |
| Whose statement fails | Starts over there, unless the error came from a timeout, a conflict or the server's state. Nor if it may have drawn on a sequence, since applications count refusals in that way |

**Cost.** One round trip for each such statement, until the session has made the name. A block that has written, has skipped a name and then reads it gets 40001 once, as for any name that it never made. A statement that fails can run twice. If the code does make the name on the other backend, that is used up, at most once for each session and name.

**Left.** The guess stands where the transaction cannot start over: after a reply, in a pinned session, at repeatable read, and after the errors above. It also stands for computed names, for a call by SQL's `EXECUTE`, and for a local change by code that fails or gets no marker. The guess gives `''`, on which a policy shows less than on NULL.

**Undone.** The first form also read the setting ahead of a block's first reply, and moved for local changes too. The tester of that fix, a model, showed what it did to pooling.
A session whose trigger always skipped the name ran every block twice on a new backend: 100 rows took 150 serial numbers and 52 logins. 100 short sessions that met a local change cost 100 to 244 logins, and not 4.

**What would not work.** No SQL makes a backend forget a name, and a rollback leaves no trace of a change to a setting, so the backend is in the same state either way. A marker beside a handler only turns the guess round, to the NULL on which a policy shows more. An error in place of the guess would refuse sessions that did make the name. Beginning every block on a backend that lacks all the names which stored code may set would be exact, but an application that connects for each request would open a backend for each. These were argued and not built.

**Test.** The scripts "skipped setting", "skipped setting after a write", "SET that fails" and "setting whose bound name is converted" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn`, `TestASessionThatFollowsAnotherOnItsBackend`, `TestOrdinaryTriggersAndJobsStayOnTheirBackend` and `TestCodeThatNoMarkerCanFollowMakesOnlyWhatItReaches`, in `test/protocol`.
