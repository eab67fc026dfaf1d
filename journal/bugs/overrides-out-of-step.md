# A standby's ALTER SYSTEM got out of step with the primary's

Status: fixed
Cases: `old_disk_undoes_alter_system`, `reset_misses_stopped_standby`, `copy_takes_standbys_own_settings`

Found by the tester of the operator's tools, a model.

**How it showed.** A data directory that came back old kept its old `archive_command`, and spread it to all nodes at its promotion. A mistyped library kept a standby from starting
even after the primary had reset it. A node that was copied from a standby took what had been set on that standby alone.

**Cause.** A standby made only the primary's changes since `shared.conf`, which lies in the agent's directory and did not go back with the data. It made them only through a running server.
And a copy kept the source's `postgresql.auto.conf` if the node had none.

**Fix.** `holdfast.shared`, beside `postgresql.auto.conf`, says what that file has been given, and changes are counted from there. A rebuild keeps the two together. A copy notes all that it brought
as given, so whatever the primary lacks is reset. Before each start the agent brings the file up to the primary's heartbeat, or else to `shared.conf`, and has PostgreSQL judge each new value first.
`shared.conf` remains what a node votes with.

**A fault of the fix.** An agent that was paused while its data directory was emptied could still write the new file there, and then refused to copy into a directory that was not empty. Its own notes no longer count as content.

**Cost.** One more synced file for each change. A data directory without the new file takes all of the primary's values once, over its own for the same settings.

**Tests.** `TestAStandbyStartsWithThePrimarysOverrides`, `TestACopyTakesNoOverridesOfItsSourcesOwn`, `TestAStoppedServerHearsThePrimary`.
