# `table_to_xml` of a plain table gets 08007 at a failover

Status: open
Cases: `table_to_xml_gets_08007`

**Found by** a tester, a model, who reviewed a checker's exemptions. `query_to_xml` is run again. Commit e453cbd does the same.

**Cause.** `internal/effects/builtins.go` always counts it as acting outside its transaction. No fix was tried.
