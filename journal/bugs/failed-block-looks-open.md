# A block that had failed could look open again

Status: fixed
Cases: seeds 200, 334, 391, 487 and 506 of `TestPromisesHoldForEveryKindOfTraffic`

**Found by** a run of 1,000 seeds, where CI ran 150. No release had it.

**Cause.** A lost block [keeps its error from savepoint commands](driver-rolls-back-unheard.md), and looks open until its client has heard. It did so too if the client already
knew that the block had failed, so `SAVEPOINT`, or `ROLLBACK TO` with no savepoint, succeeded there. Nothing could commit.
A block that looked open also reported the settings from before it.

**Fix.** Such a block hides its loss only if it has a savepoint to go back to, and the settings are reported with the error. That costs nothing.

**Test.** `TestABlockThatIsKnownToHaveFailedNeverLooksOpenAgain` in `internal/relay`, and the simulation, which now runs 600 seeds.
