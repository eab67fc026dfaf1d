# After a restore to a point in time, the nodes' history files differed

Status: fixed
Cases: `history_after_pitr_stops_archiver`

Found by the tester of the operator's tools, a model.

**How it showed.** With `archive_mode = always`, whichever node offered a new timeline's file second was refused for ever, and kept all of its log.

**Cause.** The agent gave every line the reason "no recovery target specified". A promoted server copies its parent's file, with the restore's "before TIME".

**Fix.** The agent builds on the newest file that the node has, as the server does.

**Cost.** None.

**Test.** `TestAHistoryFileKeepsTheReasonOfARestore`.
