# One large function stopped a database's statements

Status: fixed
Cases: `large_function_stops_database`

**Found by** a tester, a model. After a role created a function of 40 MB, the agent grew by 2.5 GB, and other roles' statements waited or got 57P03.

**Cause.** Every function's source goes into the snapshot, which a proxy needs before it runs anything.

**Fix.** A source of over 4 MiB is left out, and the function is not understood.

**Cost.** A session that calls such a function is pinned. The bound is for one function, so many just below it still make a large snapshot.

**Test.** `TestAHugeFunctionIsLeftOutOfTheSnapshot` in `internal/effects`.
