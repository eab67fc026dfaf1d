# A function was compiled under settings that its backend did not record

Status: fixed
Cases: `setting_in_same_request_compiles_for_others`, `function_keeps_other_schemas_type`

**Found by** the tester of commits, a model. An ambiguous DELETE removed every row, and 1.25 was stored as 1, in sessions that had changed nothing.

**Cause.** A backend records the session's settings from before the request. The request itself could change them first, and so could a function that called the other, by a `SET` clause or as `SECURITY DEFINER`. And a type's meaning left out its schema, so a swap of two schemas changed nothing.

**Fix.** The analysis finds the PL/pgSQL that runs beneath such a function. A backend notes in which schema each name of a variable's type was found, by the clause's path or else the session's, and serves no other session that would find it elsewhere. A request that switches the dialect, or a role that chooses among namesakes, begins on a backend that has compiled nothing of others', and that backend then goes to no other session. A type now has its schema in the catalog.

**Wrong guess.** At first every switch kept the backend to its session, whatever its value. The tester of the sessions, a model, found a login for each call of an ordinary definer function (`definer_call_costs_a_login`).

**Cost.** A login whenever such a backend would have changed hands. A transaction that is tied to one that found a name elsewhere gets 40001 once. A function's own clause costs nothing.

In the midst of a transaction, such a request moves it off a backend with others' functions, or gets 40001 once if it has written. "a dialect that is switched within a block" of `TestStateIsReadBackOrItsUseFails` shows it.

That at first refused the head of a dump, which sets `standard_conforming_strings` to `on` when it is on. The tester of session state, a model, found it. "the head of a dump in a block that has written" shows it.

**A path that only the server's configuration gives** was still taken for `public`, and for the same after a reload. That was found by reading. It now matches no other path, and is told apart by the hash of its value (`compiled_under_the_servers_path`).

**Test.** `TestASessionThatFollowsAnotherOnItsBackend`, and the script "function's type beneath a definer, and after a swap" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
