# The built-in server could return before its port was free

Status: fixed
Cases: `TestARestartKeepsCommitsAndNothingElse`

**Found by** CI: a restart within one process found its port taken. A reviewer of the tests, a model, found the cause by reading.

**Cause.** The listener was closed by `context.AfterFunc`, which nothing waited for. `Accept` can return before `Close` has given the port back.

**Fix.** The goroutine that closes it belongs to the group that `Serve` waits for. It costs nothing.

**Test.** The one that found it. The race is within Go's runtime, and was not forced.
