# A base backup failed at a file that the agent was writing

Status: fixed
Cases: none

**Found by** the developers: `TestARecoveryThatDiesNearItsEndIsNotServed` failed once in about 20 runs on a busy machine, with "could not open file" and "Permission denied" from `pg_basebackup`.

**Cause.** An agent that runs as root writes a file in the data directory under a temporary name, and then gives it to the server's user. A backup that came in between could not read it. The same held for a new stamp.

**Fix.** The temporary name begins with `pgsql_tmp`, which PostgreSQL and pgBackRest leave out of a backup. A new stamp can be read by all until it has its owner, if the agent's umask allows that.

**Test.** `TestAFileIsWrittenUnderANameThatBackupsSkip` in `internal/agent/postgres`.
