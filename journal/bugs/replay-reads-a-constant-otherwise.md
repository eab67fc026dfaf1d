# A replay stored another value for the same constant

Status: open
Cases: `replay_reads_constant_otherwise`

**Found by** the tester of sessions, a model. A block had inserted `to_tsvector('cf', ...)`, or a name as a `regclass` or `regtype`.
Another client altered that configuration, or made a namesake earlier in the path. After a failover the block committed the other value.

**Cause.** The proxy's copy of the catalog had only the names of text search configurations and dictionaries. A name within a constant or a parameter is not among those that a statement rests on.

**Fixed for users' configurations and dictionaries.** Their mappings and options count as part of their names, so a change bars the replay of any write.

**Left.** Names in values of the `reg*` types, and a change to one of PostgreSQL's own configurations, such as `english`.
The first needs the types of a write's columns and parameters, which the analysis lacks. To take every word of a text for a name would miss parameters and indexes, and was not tried.
The second passed its tests, but has the agent sum every built-in mapping at each poll, and that was not measured.

**Test.** `TestWhatGivesAStatementAnotherMeaning` in `internal/effects`.
