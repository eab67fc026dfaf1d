# A tablespace's disk went back to a time after its last stamp

Status: fixed
Cases: `agentless_primary_takes_old_tablespace`

**Found by** the developers: it is what [the stamps](tablespace-disk-forgets.md) left.

**Cause.** A server goes on making checkpoints while its agent is down. A snapshot from then has the newest stamp, and replay begins after what it lacks.

**Fix.** `postgres/unstamped.go`. The agent notes the checkpoint with its stamps. If there has been a later one, a start first reads the log between the two.
Each page of a table or B-tree that this changes in a tablespace must be at least that new on the disk, unless its file is later cut or dropped. Otherwise the node asks to be rebuilt.

That misses a change whose log has been removed. So a standby also renews the stamps by itself after each restartpoint, through `archive_cleanup_command`: `postgres/restamp.go`.
A primary has no such setting, so its gate watches the control file, and runs the same command. It first had each `%` doubled, as only the setting needs, and so did nothing under such a path.

**Turned down.** Distrusting every checkpoint without a stamp would condemn all nodes after a reboot that follows the agents' end.

**Cost.** That read, only after such a checkpoint, and a shell at each restartpoint or checkpoint of a server with tablespaces.

**Left.** A primary that an earlier release has started has no such gate. If its agent is down, nothing sees a change whose log has been removed since, or one that touched only other kinds of index. Proxies do not write to such a primary.

**Tests.** The case, `TestAPrimarysGateRestampsUnderAPathWithAPercentSign`, `TestAStandbyStampsItsTablespacesWhileItsAgentIsAway` and `TestATablespaceFromAfterItsLastStampIsJudgedByItsPages`.
