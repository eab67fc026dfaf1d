# `holdfast check` passed two set-ups that the manual forbids

Status: fixed
Cases: none

**Found by** the tester of the operator's tools, a model.

| How it showed | Cause | Fix |
|---|---|---|
| Under Patroni, the nodes' names were the members' in another order. Failovers were refused, and a standby could be read by another's position | The primary knows a standby by the name in its `primary_conninfo`, which nothing compared with the node's | Its agent reports that name. If it differs, the standby serves no reads and `holdfast check` reports an error |
| A node with `archive_mode` off was the primary for a while. The archive had a hole, and nothing was said meanwhile | Only a standby that does not archive was reported | A standby that archives reports a primary that does not |

The standbys also [keep that log](archive-hole-forgotten.md) for the next primary.

**Cost.** None.

**Tests.** `TestAStandbyThatPatroniCallsOtherwiseServesNoReads` in `internal/observe`, and `TestAStandbySaysThatItsPrimaryDoesNotArchive` in `internal/agent/postgres`.
