# A few replies differ from a direct connection's with no error

Status: open
Cases: `first_execute_counts_as_later`, `describe_of_replaced_execute`, D22, D25, D26, D52 (the notice), R6

**Found by** the random sessions, the transcripts and the developers' reading.

| How it shows | Cause |
|---|---|
| On 18, a batch's first Execute counts as a later one, so `DECLARE` is accepted and `VACUUM` refused | A query of the proxy's went first, to lend one of over 64 settings |
| Describe of a prepared `EXECUTE s` gives the columns of a later `s` | Another backend parses it anew |
| A deferred trigger's notice is lost if the commit's reply is cut off | Only the backend had it |

**Not tried.** None has had an attempt.

**Test.** The cases are expected failures in `test/known`. The notice has none, since no fix could bring it back.
