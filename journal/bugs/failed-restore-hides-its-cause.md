# A restore that fails does not say why

Status: fixed
Cases: `failed_restore_hides_its_cause`

**Found by** the tester of the operator's tools, a model. The restore was retried for ever, and its FATAL was in no log and not in `holdfast status`. A server that could not start hid its own from the status in the same way. It fails on e453cbd too.

**Cause.** An error quoted the last four lines of the output, and a postmaster prints four after the startup process's.

**Fix.** The last FATAL or PANIC that is no client's is quoted too, with its detail and hint.

**Cost.** None.

**Tests.** The case, and `TestLastLinesKeepTheErrorThatEndedAServer`.
