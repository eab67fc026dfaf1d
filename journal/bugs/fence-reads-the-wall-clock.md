# A clock that stepped back could make a live backend look gone

Status: fixed
Cases: K18

**Found by** a review of commit 3599dc4, by reading. It was never run.

**Cause.** The fence compared times to tell a backend from a later one with its PID. A backend taken for gone could still commit after its verdict, and its replay would double the write.

**Fix.** A backend's start is only a name, and is compared for equality. It costs nothing. [Verdicts](../commit-verdicts.md) describes the fence.

**Test.** `TestADoubtOnALivePrimaryFencesItsBackend` in `internal/control`, and `TestFenceSparesASessionThatOnlyReusesThePID` in `internal/minidb`. Both shift the start, and neither steps a clock.
