# The notices of a commit piled up in the proxy

Status: fixed
Cases: `commit_notices_memory`

**Found by** the tester of the guards, a model. 400 MB of them took 1.3 GB.

**Cause.** They are held until the outcome is known, with no limit.

**Fix.** A commit keeps 8 MiB of them. A warning stands for the rest.

**Test.** `TestACommitsNoticesAreBounded` in `internal/relay`.
