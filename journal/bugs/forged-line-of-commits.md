# A role could put a line of `holdfast commits` in another client's name

Status: fixed
Cases: `forged_line_of_commits`, K33, `commits_believes_a_repeated_marker`

**Found by** the developers, and reproduced by a model.

**Cause.** A marker is logged as the client's role, so any role can imitate one, and the author at the end of its token was not signed. [Verdicts](forged-marker.md) do not rest on that part.

**Fix.** 45 bits of the token are a signature of its author, under a key from the proxies' credential. The command sends the key with its request, so an older command gets the answer that it knows.
The agent goes by signed markers. If it has met an unsigned one for that proxy, it reads the log again, and gives the further lines apart.

**Turned down.** To drop unsigned lines would hide the commits of a proxy of commit e453cbd. A longer token would cost log, and an older agent would misread its address.

**Cost.** One SHA-256 for each commit. A token had 83 random bits in place of 128, and has 48 beside its date. For a proxy that has signed nothing, the command reads the whole log.

**A role's own token.** The signature cannot cover the XID, which the proxy does not know yet. So a token that comes twice, or a transaction with two clients, now [makes the list incomplete](../incomplete-commits.md).
The second reading for unsigned lines went with that: their commits name no client.

**A copy from before the span.** Logged by a `DO` or `CALL`, that still gave a false line for the role's own connection, and moved the span. A token is now [dated](../incomplete-commits.md#dated-tokens), and the command reads back to that date.

**Tests.** The cases, and `TestCommitsFailsUnlessEachCommitIsAccountedFor`, `TestCommitsBelievesNoCopyOfAMarker` and `TestAClientIsNotToldItsToken` in `test/cli`.
