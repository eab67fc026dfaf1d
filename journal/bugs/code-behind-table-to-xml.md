# Code that `table_to_xml` or `ANALYZE` runs is not followed

Status: open
Cases: `table_to_xml_hides_a_views_code`

**Found by** a tester of the analysis, a model. A view's function called `setseed`, and a session read the view by `table_to_xml` or `schema_to_xml`. After a failover it went on without its seed.
So it did after an `ANALYZE` ran such a function of an index.

**Cause.** Those have fixed effects, and lead to no table's code. The release e453cbd has the case too.

**Not tried.** The functions could count as a read of a computed name, and `ANALYZE` as a check of its tables.
