# A domain's check and an index's predicate went by the first session on the backend

Status: fixed
Cases: `domain_check_keeps_anothers_tenant`, `index_keeps_anothers_predicate`, `replaced_function_stays_in_a_domain`

**Found by** a tester, which is a model. A tenant whose limit was 10 stored a discount of 30, since another tenant had used the domain first.
The model that fixed it found the third case: after `CREATE OR REPLACE FUNCTION`, new sessions went by the old body.

**Cause.** The server plans those expressions once for a backend, in its caches of types and relations. It inlines SQL functions and computes immutable calls on constants. Neither `DISCARD PLANS`, another search path nor a new definition clears the result.

**Fix.** The agent lists the calls in domains' checks, indexes and partition keys, with whether their arguments are constants. From those the analysis works out what the plan can hold: the schemas among which the path chooses a name, the settings for reading constants, the role, a value of the moment, and the definitions.
A backend records each. A session that differs is given a backend that agrees with it, or else a new one. A transaction that may write is checked as it begins, so that it need not get 40001 later.

| Option | Why not |
|---|---|
| Have the server clear the caches, by DDL that is rolled back | Only argued. It takes rights and a transaction id, cannot run on a standby, and would have to name each table |
| The traits of functions' plans, as they are | They take any library's function or unlisted built-in for impure. An index on a wrapper of `unaccent` would have needed a backend for each session |
| Always a new backend for a session that differs | Built first. A class may replace 20 backends a second, so two applications in different zones would have been held to that. Now each keeps its own |

**Forms that the first fix missed.** The generator of random sessions found two: an immutable function that returns `current_schemas()`, and `'ab'::bytea::text` in the check itself, with no function of a user's.
A computed function that calls anything stable or looks a name up now holds the whole path and the role, and a built-in one on constants holds the settings.
That at first took in the constant of a C operator, which is never inlined. A tester, a model, got 40001 from a `citext` domain after `SET LOCAL timezone` (`citext_domain_refuses_a_local_time_zone`).

**Cost.** A read of a table with such an index leaves the short path. Sessions that differ are kept on different backends. With `'now'` or a falsely immutable function, each session's use of the table costs a login unless it gets its last backend again, at 20 a second at most. A transaction that changes what matters after it has written can get 40001, and its retry gets a new backend.

**Not covered.** From reading the code: the check of a foreign key, which plans the other table's indexes with no statement naming it; a domain that only a Parse's parameter types name; an operator that the path chooses within such a function; and `USAGE` on a schema that its text names.

**Test.** The cases, in `test/known/fixed`. The second also counts the logins of ordinary sessions.
