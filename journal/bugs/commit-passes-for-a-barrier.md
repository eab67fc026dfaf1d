# A commit that wrote a barrier's message did not count against a replay

Status: fixed
Cases: none

**Found by** the developers, as the part of [an earlier fix](forged-marker.md) that was left out.

**Cause.** The search of the log passed over every transaction that had an empty message with the prefix `holdfast`, whatever else it did.

**Fix.** It is passed over only if the scanned log has nothing else of it, and its commit has no subtransactions and changes no catalog. A commit through a proxy also has its marker there.

**Not covered.** A transaction with no marker, as on a direct connection, that wrote all its rows before the scanned part of the log and then emits that very message. It cannot have used the replay's locks, but a write that reads other rows may see it. That was [fixed later](replay-meets-another-object.md).

**Test.** `TestASessionsTidyingUpIsNoUseOfALock` in `internal/control`.
