# A log that no epoch accounted for was ranked like any other

Status: fixed
Cases: `restored_node_wins`, `second_move_loses_rows`, `refound_reuses_timeline`

Found by the tester of the operator's tools, a model.

**How it showed.** A node that was restored from a backup won the election, and the sound nodes were rewound to it. A primary that had been run as plain
PostgreSQL was rewound in spite of `adopt = true`. A cluster that was founded again reused a timeline that its archive had, and a restore lacked the later rows.

**Cause.** The rules take a timeline for an epoch. But a recovery makes a timeline too, a plain server writes on in the one that it has, and a lost node may have made more.

**Fix.**

- A timeline above the record's claim counts as a lost disk. The next claim skips it and lists it in `Record.Unclaimed`.
- That cannot see a timeline whose number an epoch has too. So the engine reads `postmaster.opts`, which says who last started the server. If that was somebody else, and as a primary,
  a restored database is copied afresh. Any other is left as it is and has no vote, and status says how to keep it or give it up.
- Only a cluster that has never opened adopts anything.
- A cluster that is founded on a database with a past begins 100 timelines above it.

A cluster of one takes whatever it finds, as it has nothing else.

**Wrong guess.** A clean shutdown, which no agent leaves, misses a plain server that crashed.

**Cost.** Whoever starts a node's server by hand as a primary must empty that node afterwards, or found the cluster on it. Founding writes and archives 100 small history files.
A survivor that has missed more than 100 epochs can still meet an archived timeline, so the manual asks for a new archive.

**Tests.** `TestARestoredBackupOutranksNobody`, `TestAServerThatRanWithoutItsAgentHasNoRank`, `TestNoDatabaseIsCreatedInPlaceOfOneToAdopt`.
