# The console's SHUTDOWN could go unanswered

Status: fixed
Cases: none

**Found by** a model that read the [loosened tests](../loosened-tests.md). One of them allowed for it.

**Cause.** The drain began before the reply was written, and gave it 60 ms.

**Fix.** The drain begins once the whole reply is with the loop, or the client has left.

**Test.** `TestACommandsSequelWaitsForItsWholeAnswer` in `internal/admin/console`. `TestUpgradedProxyAnswersToItsSupervisor` requires the answer again.
