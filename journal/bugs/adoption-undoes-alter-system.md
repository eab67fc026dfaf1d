# Adoption undid `ALTER SYSTEM` on a restored server

Status: fixed

**Found by** a reader of the code, a model. A cluster's data was restored as a plain server, a setting was changed there with `ALTER SYSTEM`, and a new cluster adopted it. The setting had its old value again, and a new one was gone.

**Cause.** The data directory still had `holdfast.shared`, the overrides of the old cluster's primary. `takeOverSettings` took the difference for a change on one standby alone, and undid it before the first promotion.

**Fix.** Adoption removes that file, and the agent's copy of it.

**Cost.** None.

**Test.** `TestAdoptionKeepsWhatAlterSystemDidOutsideTheCluster` in `internal/agent/postgres`.
