# Code that `table_to_xml` or `ANALYZE` runs is not followed

Status: partly fixed
Cases: `private_view_pins_table_to_xml`; fixed: `analyze_hides_an_indexs_code`, `rebuild_hides_an_indexs_code`, `upkeep_hides_code`, `table_to_xml_hides_a_views_code`

**Found by** a tester of the analysis, a model. A view's function called `setseed`, and a session read the view by `table_to_xml` or `schema_to_xml`. After a failover it went on without its seed.
So it did after an `ANALYZE` ran such a function of an index.

**Cause.** Those have fixed effects, and lead to no table's code. The release e453cbd has the case too.

**Fix** (`readsTables` in `effects/call.go`). `table_to_xml`, `schema_to_xml`, `database_to_xml` and their `_and_xmlschema` forms count as a read of a computed name.

**Cost.** One view that is not understood pins each session that calls them, whichever table it names. That holds for a view that the role may not read, and for a constant name, which the release served.

**Later.** `ANALYZE`, `VACUUM`, `REINDEX` and `CLUSTER` [follow their tables' indexes and statistics](../hidden-state.md#maintenance).

**Tests.** The cases.
