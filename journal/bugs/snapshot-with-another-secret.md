# A snapshot never opened under another secret

Status: fixed
Cases: `snapshot_with_another_secret_never_opens`

Found by a tester, a model.

**How it showed.** Every promotion failed with "password authentication failed for user holdfast_agent", though the manual asks a trial for another secret.

**Cause.** The check of a snapshot's files logged in to each database by password alone. The agent's other sessions fall back on its certificate.

**Fix.** That check does too.

**Test.** The case.
