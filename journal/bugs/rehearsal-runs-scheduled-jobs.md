# A rehearsal ran pg_cron's jobs in the real database

Status: fixed
Cases: `rehearsal_runs_scheduled_jobs`

Found by a tester, a model.

**How it showed.** A job that connects through a proxy inserted its row during `pg-upgrade --rehearse`.

**Cause.** The copy's server was kept from the archive and the publishers by name, and loaded the node's libraries like any primary.

**Fix.** The copy's servers have `max_worker_processes = 0`, so no extension's worker starts.

**Test.** The case.
