# A setting that code had skipped read as empty, and not as NULL

Status: open
Cases: `skipped_set_reads_empty`, `skipped_set_after_a_write`, `skipped_set_fails_reading_block`, `skipped_set_beside_set_local` and `cleared_setting_fails_block` pass; `skipped_set_beside_a_handler`, `skipped_set_in_a_call` and `failed_call_makes_setting` show what is left

**Found by** the developers' reading. A function set `app.tenant` only if asked to. A session that had not asked then read `''`.

**Cause.** On a backend that knew the name, a skipped call leaves what a call with `''` does. The proxy guessed that the name had been made.

**Fixed in part.** While the session lacks such a name, the proxy gives it a marker as its local value for the one statement whose code may make it. If the marker is still there, the code skipped it. That works after a write, in a pinned session and for local changes, and nothing runs twice.

**Wrong guess.** The first fix started the transaction over on a backend that had never had the name. Two testers, both models, found that a block which had read before then got 40001 with no fault, since its reads differed. Only a transaction whose client has seen nothing starts over now, and only where no marker can be used.

**Elsewhere.** Such a statement is a piece of its own in a Query, since the rest may read the setting, and a `SET LOCAL` or `LOCK` beside it kept it from having a marker. Code that uses a cursor gets no marker, since the cursor's query could read it (`skipped_set_in_one_query`). A `SET` that failed counted as making its name, as did a statement with a mistake in its text, and neither does now. A session that bound a name which the server converts was pinned without first leaving a backend that knew others' names; the tester of the sessions, a model, found that (`latin1_name_defines_others`).

**Cost.** One round trip for each such statement, until the session has made the name. A block that has written, has skipped a name and then reads it gets 40001 once, as for any name that it never made.

**Left.** Code that could read the marker must not be given it, and an exception handler or a `SET` clause can bring it back after a change. For such code the guess stands once the client has had a reply, as it does for computed names and after an error. A backend is in the same state either way, so only a new one for each session could tell. The guess gives `''`, on which a policy shows less than on NULL.

After an error at run time or in planning, as in `SELECT enter('b'), 1/0`, the rollback restores a marker whether or not the code ran. Only a second run on an unused backend could tell. That was not built: every refused login by such a function would run twice and use up a backend.

A procedure that commits, and a cursor's query, get no marker, which lasts for one statement of one transaction. One that outlasts those could tell, unless the procedure rolls back. That was not tried: every way out of the transaction would have to remove it, or another session would read it.

**Test.** The scripts "skipped setting", "skipped setting after a write", "SET that fails" and "setting whose bound name is converted" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn`, and `TestASessionThatFollowsAnotherOnItsBackend`, in `test/protocol`.
