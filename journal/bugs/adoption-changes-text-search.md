# An adoption changed the text search configuration

Status: fixed
Cases: `adoption_changes_settings`

**Found by** a tester of the operator's tools, a model. The adopted file did not name `default_text_search_config`, which went from simple to english, so searches missed stored rows. The time zone went from GMT to UTC.

**Cause.** The agent's defaults stand in for what `initdb` writes, and applied to an adopted database too.

**Fix.** The agent puts PostgreSQL's own two defaults at the top of such a database's `postgresql.conf`, where anything else outranks them. It leaves alone a database that comes from a Holdfast cluster, or has no file.

**Cost.** None.

**Test.** The case.
