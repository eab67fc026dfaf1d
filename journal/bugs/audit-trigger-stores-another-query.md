# `current_query()` gives the proxy's text

Status: fixed
Cases: `audit_trigger_stores_a_stand_in`, `audit_trigger_stores_another_query`, `query_text_is_never_cut`

**Found by** the tester of clients, a model. A trigger stores `current_query()`, and is deferred, or its statement was rewritten or is one of several in a Query. It stores other text than the client sent.

**Cause.** The function returns `debug_query_string`, which is the text of the message that the backend is running. No SQL sets it. So the client's text can be had only by sending just that.

**First fix.** The analysis tells which statements may call it, and those are sent as written where that is safe:

| The backend ran | Now | Cost |
|---|---|---|
| `SET CONSTRAINTS ALL IMMEDIATE`, for a deferred trigger | The commit fires it. A write outside a block commits by itself | The fleet holds replies meanwhile. Outside a block it gets 08007 at a failover |
| A stand-in for `lastval` or `currval` | None, if the backend has all of the session's values, as it does within the transaction that drew them | A Parse for each Bind |
| A replay's text, with a kept value or a guard | There is no such replay | 40001 at a failover, if the client has seen an id or a time that the statement made |

**That left** these, each of which held up a promise:

| The backend runs | With the client's text |
|---|---|
| One piece of a Query | A `COMMIT` within it has no marker, and nothing can be read back before it. A write that follows it would have no verdict either |
| A stand-in for a value of another backend's, or for a PID | The call fails with 55000, or gives the backend's PID. `INSERT` and then `lastval()` outside a block would fail whenever the pool is busy |
| `COMMIT`, however the client spelt that | Only a deferred trigger sees it. The test showed this; the client's own message is not forwarded, and that was not changed |

**Fix.** A message that may call it is sent as written, unless it would then fail or give another result.

| The message | Now | Cost |
|---|---|---|
| A Query that would have been cut | It is analysed as one statement, like the body of a `DO`, and so follows the rules for code | `PREPARE`, `DEALLOCATE` or `LISTEN` in it pins the session |
| The same with transaction control, `LOCK` or `COPY FROM STDIN` | It also counts as text that the grammar refused, but pins nothing | The fleet holds replies. Its transaction gets 08007 at a failover |
| `lastval` or `currval` | The backend's own if it has that value, whatever others it lacks. Otherwise a stand-in. A Query that asks for a value which it has not drawn is cut as any other | The stored text has the stand-in, or is a piece |
| `pg_backend_pid()`, or a view that the proxy answers for | Stand-ins, and cuts | The same |
| A `COMMIT` to which triggers are left | The client's own spelling | None |

A single statement, a block of them, and a Query that needs no cut keep their marker and their replay.

**Refusing those was built, and withdrawn.** `INSERT` of a parent and then of an audited child with `currval` got 55000 whenever the pool was busy, and the others got 0A000 every time. All had worked in ea48181.
To give the backend the value ahead needs `setval`, which changes the sequence. The backend that has it may be in another session's block for good, which may have cleared it.
A Query with `EXECUTE` [now goes whole](../last-wrong-answers.md#execute-among-other-statements).

**Options that lost.** None was built. A namesake of the function cannot come ahead of `pg_catalog` in a trigger with a search path of its own.
To refuse each `BEGIN; INSERT ...; COMMIT` on an audited table would fail it every time, and to treat it as unparsed text would pin its session for life.
To analyse every such Query as code would cost Sequelize's temporary function a backend each time.

**Wrong guess.** That nothing of the proxy's would take the snapshot ahead of `SET TRANSACTION ...; INSERT ...` in a block. That command is now also run by itself first, and the server accepts the same level again.

**Last fix.** The refusal is now kept: a wrong text in an audit is stored for good, and an error is not. A message that may call the function is never rewritten or cut. It gets 0A000 if it needs a PID, a view that the proxy answers for, or a sequence's value that its backend lacks.
A Query that asks for an earlier value now goes whole, and works if the backend has it. A single `EXECUTE` is refused only for its arguments, since the function shows its text and not the prepared one.
The cost is that 0A000, for an audited insert with an earlier transaction's `currval` once another session has had the backend. Keeping the backend for such a session was not built: it would have to last until the session's next draw, which is a pin.
`audited_insert_loses_currval` demanded that all these succeed. Its forms are now in `audit_trigger_stores_a_stand_in`, which also checks the text.

**Left.** A trigger that is temporary or not yet committed was unknown to the analysis, and [has its own rule](../last-wrong-answers.md#code-that-no-catalog-has). A commit that would show a deferred trigger another text is refused.

**Tests.** The cases, and `TestATriggerStoresTheTextThatItWouldDirectly` in `test/commit`.
