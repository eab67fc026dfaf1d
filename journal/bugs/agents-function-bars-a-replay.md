# The agent's own temporary function bars a replay

Status: fixed

**Found by** `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`, in 11 of 48 runs beside load. A write that had read the catalog got a needless 40001.

**Cause.** A new primary's agent makes a temporary function for its first login. Its row in `pg_shdepend` counted as a change to the catalog, if that came before the barrier. A late replay was suspected first.

**Fix.** The bootstrap superuser owns the function, and has no such rows. That test then passed 40 of 40.
