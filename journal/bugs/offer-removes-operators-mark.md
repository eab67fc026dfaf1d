# An offer to the archive could remove the operator's mark

Status: fixed
Cases: `TestSkippedEpochsAreArchivedAlsoWhereAnAbandonedOneHasLeftFiles`

**Found by** the test suite, once. A refused history file had been marked as archived, as the manual says, and the agent went on offering it and kept the log.

**Cause.** The agent looked for the mark, and then offered the file again, which removed any mark. The server's log fits a mark that came in between, and the test writes it just as an offer is due.

**Fix.** Such an offer removes nothing. That costs nothing.

**Test.** `TestAnOfferLeavesTheOperatorsMarkAlone` in `internal/agent/postgres`.
