# A rewound node dropped what the archive lacked

Status: fixed
Cases: `rewound_node_drops_archive_backlog`

Found by a reviewer of the code, a model.

**How it showed.** In an outage of the archive, two primaries crashed in turn and the third node was lost. A restore ended at a hole.

**Cause.** A rewind emptied `pg_replslot`. The slot `holdfast_archive` was made again at the last checkpoint, and a slot cannot move back.

**Fix.** A rewind keeps that slot, unless the archive has everything before the fork.

**Limit.** A node whose files are copied still starts without the backlog, as its old log may be damaged. If no node has it, `holdfast check` reports [the hole](archive-hole-forgotten.md).

**Cost.** None.

**Test.** `TestARewoundServerKeepsWhatTheArchiveLacks`.
