# A comment became part of the standbys' setting

Status: fixed

**Found by** a tester of the operator's tools, a model, with the case `comment_in_auto_conf_garbles_standbys`, which passes now and is not kept.

**How it showed.** A line written by hand in the primary's `postgresql.auto.conf` left the standbys with a broken `archive_command`.

**Cause.** `parseOverrides` knew only the form that `ALTER SYSTEM` writes.

**Fix.** It and `plain` follow PostgreSQL's scanner, `guc-file.l`, in comments and escapes. Unquoted schemas in `search_path` are folded. A standby that has already stored a garbled value keeps it until the primary's value changes.

**Cost.** None.

**Test.** `TestALineWrittenByHandMeansTheSameToAlterSystem`.
