# A rewind left a lost commit below a link

Status: fixed
Cases: `rewind_skips_a_linked_directory`

**Found by** a tester (a model). With `base/OID` moved to another volume and linked, a rewound node kept a lost `DELETE`.

**Cause.** A rebuild passed over every link but `pg_wal` and the tablespaces', which was meant for a host's own place for messages.

**Fix.** A link among the database's own files fails the rebuild, and `holdfast status` names it. Following it was the other way, but the surveys that choose a rewind's pages do not follow links either.

**Test.** That case, in `test/known/fixed`.
