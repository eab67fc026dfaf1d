# An unknown user could be told from a real one by SCRAM's iterations

Status: fixed
Cases: `unknown_user_told_apart`

**Found by** the tester of the guards, a model. With `scram_iterations = 10000`, a real role's challenge said 10,000 and a made-up one's 4,096.

**Cause.** The made-up verifier used a constant.

**Fix.** A lookup gives the server's setting, and the made-up verifier uses it. A role whose password is older than a change of that setting still shows its own count, as it does on the server.

**Tests.** `TestUnknownUserGetsTheServersNumberOfIterations` in `internal/login`, and `TestALookupGivesTheServersNumberOfIterations`.
