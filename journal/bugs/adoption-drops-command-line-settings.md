# An adoption dropped the settings of the server's command line

Status: fixed
Cases: `adoption_changes_settings`

**Found by** a tester of the operator's tools, a model. A server that had run with `-c timezone=... -c default_transaction_isolation=serializable` silently got UTC and read committed.

**Cause.** The agent took only `config_file` and `-D` from `postmaster.opts`.

**Fix.** `postgres/commandline.go`. The adoption is refused until `agent.settings` has each such setting that bears on answers.

**Rejected.** To copy them, as from a file. The last command line may have been for a look at the data, as with `default_transaction_read_only`. A stopped server cannot be asked for its effective settings.

**Cost.** One more run of a single-user server in such an adoption.

**Limit.** A backup does not have that file, and nothing records the server's environment, such as `PGDATESTYLE`.

**Test.** The case, and `TestEachFormOfASettingOnTheCommandLineIsFound`.
