# A client that took the agent's name made others' reads go back

Status: fixed
Cases: `agents_name_hides_a_commit`

**Found by** the tester of clients, a model. A row that a session had seen on a replica was then missing on the primary.

**Cause.** The query for commits that are not yet shown left out the agent's own by `application_name`, which any role may set. The turnstile of subscriptions did the same.

**Fix.** Both also compare the role. It costs nothing.

**Test.** The case, in `test/known/fixed`.
