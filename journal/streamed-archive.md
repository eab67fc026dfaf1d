# An archive that pg_receivewal fills

**Problem.** Timeline and epoch are equal, so an epoch that never opens leaves a gap. A restore stops looking at the first history file that is missing.
`archive_command` gets a placeholder for the gap, but `pg_receivewal` asks only for the timelines that it streams. [A restore lacked every later commit](bugs/streamed-archive-lacks-placeholders.md), with no error.

| Option | Outcome, by reading |
|---|---|
| Push the file down the stream | The protocol has no such message, and the receiver checks the name of each file that it asks for |
| Make a skipped epoch an ancestor of no length | It may have been real on a node that was promoted and died. Two logs would then share a position, on which elections rest |
| Put placeholders for future epochs into base backups | The latest timeline would be a placeholder, and the restore would fail |
| Refuse at `START_REPLICATION`, in the gate | A standby and a base backup send the same command |
| `agent.history_command`, and end such streams without it | Chosen |

A stream is an archive's if it is physical, is not an agent's, reports no replay position, and has no other session of the same role and application name that does not stream. That other session is a base backup's.

The files go upwards and stop at a refusal. A restore meanwhile fails at a placeholder, which is better than to end early. A trial runs no such command, since it has its source's configuration.

**What the refusal is.** `pg_receivewal` connects again after 5 s and stores what it has missed, before it is ended again. So the log is still stored, and the receiver, the agent and `holdfast check` all complain from the first day.
An operator who ignores all three can still restore too little.
