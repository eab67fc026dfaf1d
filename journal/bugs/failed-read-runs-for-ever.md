# A read that failed ran again and again, and got 53300

Status: fixed
Cases: `failed-parse` in `test/protocol/testdata/prepared.txt`, now and then

**Found by** the developers, while they cut the transcripts' connections at the replies to Parse, Bind and Describe. It needs no fault.
`SELECT 1/0` ran hundreds of times on the replicas, and after 9.5 s its client got 53300 in place of its own error.

**Cause.** An error skips the check behind a read, so the read leaves its backend unjudged. If the agent has not looked at its names since, as on a new backend, that also marks the backend for a scrub.
A read that follows such a one on a marked backend runs again. Only the answer to a check cleared the first mark, so a second failing read saw that of the first, set the other itself, and then followed its own last attempt.

**Fix.** A scrub clears both marks, since it removes whatever the earlier sessions left. It costs nothing.

**Wrong guess.** The error pointed at the pool, but it had idle backends all along.

**Test.** `TestReadsThatFailAreAnsweredOnABackendThatHasRunNoOther` in `test/protocol`.
