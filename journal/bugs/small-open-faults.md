# Four needless errors and waits

Status: open
Cases: `lone_read_gets_40001_at_a_strict_default`, `custom_set_refused_in_an_outage`, `drop_database_waits_for_idle_backends`, `idle_pool_after_schema_reset`

**Found by** testers (models), on commit 18bf6ada. Each case's docstring has the steps.

**Cause.** They have none in common, and each docstring gives its own. None loses data or answers wrongly.

**Fix.** None has been tried.

**Test.** Those cases, in `test/known/cases`, are expected to fail.
