# A replay stored another value for the same constant

Status: fixed
Cases: `replay_reads_constant_otherwise`

**Found by** the tester of sessions, a model. A block had inserted `to_tsvector('cf', ...)`, or a name as a `regclass` or `regtype`.
Another client altered that configuration, or made a namesake earlier in the path. After a failover the block committed the other value.

**Cause.** The proxy's copy of the catalog had only the names of text search configurations and dictionaries. A name within a constant or a parameter is not among those that a statement rests on.

**First fix.** The mappings and options of users' configurations and dictionaries came to count as part of their names. That left the `reg*` types and PostgreSQL's own configurations.

**Fix.** [Any change to the schema](../replay-basis.md) bars the replay of a write. The catalog's copy now also has the names of indexes, and a sum of PostgreSQL's own text search objects.

**Test.** `TestWhatCountsAsAChangeOfTheSchema` in `internal/effects`, and `TestAWriteIsNotReplayedAcrossAChangeOfTheSchema` in `test/commit`.
