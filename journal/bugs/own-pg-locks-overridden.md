# A user's table named like a system view gave the view's rows

Status: fixed
Cases: none

**Found by** a tester's reading, a model. With `search_path = public, pg_catalog`, a query of a table `public.pg_locks` listed the server's locks.

**Cause.** The proxy replaces `pg_locks` and its like in a client's text, and took the bare name for PostgreSQL's own.

**Fix.** The name is left alone if the session's path has a relation so named ahead of `pg_catalog`. Such a session then gets the server's own PIDs from `pg_catalog.pg_locks` and the views like it.

The proxy cannot tell that of a temporary relation, or under a path that the same transaction has set. So making the first gets 0A000, as does the bare name in the second case if it has a namesake. "a system view's namesakes" of `TestStateIsReadBackOrItsUseFails` shows both.

**Wrong guess.** The first fix replaced no view that shares a need with a shadowed one, whatever schema the statement gave. The tester of the sessions, a model, found real PIDs in `pg_locks` under a monitoring tool's path (`own_view_spoils_catalog_views`). Only the shadowed name is now left alone, and only without its schema.

**Test.** The script "own pg_locks" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
