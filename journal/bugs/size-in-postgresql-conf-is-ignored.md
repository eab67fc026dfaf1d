# Sizes in the data directory's `postgresql.conf` were ignored

Status: fixed

**Found by** a tester of the operator's tools, a model, with the case `size_in_postgresql_conf_is_ignored`, which passes now and is not kept.

**How it showed.** `max_connections`, `max_prepared_transactions` and `max_locks_per_transaction` stayed as they were after a restart.

**Cause.** The agent's later lines for the five sizes did not take that file into account.

**Fix.** `raisedByUsersConf` asks `postgres -C` what the file says. `agent.settings` still outranks it. Check names a raised size until the restart.

**Cost.** A start runs `postgres -C` once for each size that the file names, or five times if it includes another.

**Test.** `TestChangedFilesArePendingUntilARestartAppliesThem`.
