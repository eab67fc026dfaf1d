# A replay went by a remade constraint, renamed an index's column, or missed a rival

Status: fixed
Cases: `upsert_goes_by_a_remade_constraint`, `replayed_rename_hits_an_index`, `rival_passes_for_a_barrier`

**Found by** the developers, by reading, and staged by the tester of replays, a model. Each stored something else than its first run, and the first overwrote another client's row.

| Case | Cause | Fix | Cost |
|---|---|---|---|
| The upsert | A constraint's columns were outside the hash of its table's definition, so an old analysis held | They are part of it | A new unique index counts as a change of its table |
| The rename | `RENAME COLUMN` accepts an index, which the proxy's catalog lacks | It rests on any commit, as `RENAME TO` does. So does `OWNER TO` | 40001 for such a migration on a busy cluster |
| The rival | A commit passed for a barrier if the scanned log had only the barrier's message of it | The scan starts at a standby's horizon, before which no later xid has a record. An older xid is no barrier | About 256 KiB more to scan, 1 MiB at most, and only if a write rests on other rows |

**Turned down.** Signing barriers. The proxy's own runs as the client's role, which could read the key, and three readers of the log would have needed both forms during an upgrade.

**Not covered.** A barrier is believed as before if the new primary has no horizon from before the write, or in part if that is over 1 MiB back. That takes a standby that has just started, or a burst of log, and a role that writes Holdfast's message on purpose.

**Test.** The cases, and `TestDependencies`.
