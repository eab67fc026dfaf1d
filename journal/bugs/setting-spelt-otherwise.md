# A setting that was spelt otherwise ended its session

Status: fixed

**Found by** the tester of clients, a model. With `DateStyle=ISO` at login, as pgjdbc sends, a transaction with free text whose commit's reply was lost ended its session with 08006. Commit e453cbd passes.

**Cause.** `wasGiven` compared the value that the server shows with the client's spelling, and took the difference for a change.

**Fix.** A reported setting is compared with what the server reported at login. Numbers, units, truth values and enums are compared by the type and unit that the server lists (`session.SurelyMeans`). A spelling that this does not know, such as octal, still counts as a change.

**Cost.** None.

**Test.** "nothing" in `TestFreeTextLosesNothingUntoldWithItsBackend`, and `TestAValueIsKnownInAnotherSpelling`.
