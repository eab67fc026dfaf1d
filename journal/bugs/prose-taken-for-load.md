# A row that begins with "Load" pinned its session

Status: fixed

**Found by** a tester of the fixes to session state, a model. A session stored `Load 'A12' is late` or `Load $500` in a table with a routing trigger, and was pinned for good. So was the caller of a function with free text and `RAISE NOTICE 'load ''%'' done'`. e453cbd does not look for the command.

**Cause.** [The search for `LOAD`](free-text-loses-holdings.md) in constants and parameters stopped at the first quote or dollar sign.

**Fix** (`loneConstant` in `effects/giventext.go`). It is not the command if a word follows the constant, or a digit the dollar sign. A value that is a whole `LOAD` command, or its start, still pins.

**Test.** `TestLoadIsSpeltByTheCommandAndNotByProse`.

**Later.** That search and its test [are gone](../hidden-state.md).
