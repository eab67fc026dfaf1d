# Under Patroni, a restart behind a long backlog left a hole in the archive

Status: fixed
Cases: `patroni_backlog_outlives_agent`, `patroni_backlog_lost_on_new_primary`

**Found by** the developers, while [closing the other holes](archive-hole-under-patroni.md).

**Cause.** The slot that kept the backlog ends with its agent or server, and a new one cannot begin before the last restartpoint. A standby with `archive_mode = on` removes a segment whatever its mark in `archive_status`.

**Fix.** `observe/aside.go`. A standby's agent has its server copy each segment that the archive may lack to `pg_wal/holdfast_backlog`, once it is half of `wal_keep_size` old or no slot holds it. The slot then moves past it, so the disk holds the backlog about once.
A new primary puts each copy back before it offers it, since some commands use only `%f`. It has no mark meanwhile, so no checkpoint recycles it under the command.

**The first fix** copied only on standbys. The tester of the archive, a model, restarted a new primary's agent and lost what that server had inherited. A primary now copies all that the archive lacks of earlier timelines.

| Argued and turned down | Why |
|---|---|
| A lasting slot | Patroni drops it, unless its own configuration says otherwise |
| Hard links | The server recycles a segment under a new name, and overwrites it |
| A symbolic link in the segment's place, which the server does not recycle | `pg_rewind` compares the types of files |
| A session that outlives the agent and holds the slot | It does not outlive the server, and any error drops the slot |

**Cost.** While the archive is that far behind, a standby writes each segment twice, and keeps up to half of `wal_keep_size` more. Each server lists `pg_wal` once a second. The folder stays if the agents are removed during a backlog.

**Limit.** A standby whose agent stays down [needs the primary's](patroni-agentless-standby-leaves-hole.md).

**Tests.** `TestABacklogOutlivesTheStandbysAgents` and `TestANewPrimaryArchivesWhatTheLastHadNot` in `test/patroni`.
