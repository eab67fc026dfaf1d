# A table's name could forge a line of `holdfast check`

Status: fixed
Cases: `check_prints_raw_names`

**Found by** the tester of the guards, a model. An unlogged table whose name held a new line and a terminal escape was printed as it was. One database that could not be entered also hid the findings about all others.

**Cause.** Findings were printed raw, and the audit gave up at the first error.

**Fix.** The command replaces what is not printable. A database that cannot be entered is a finding of its own. It costs nothing.

**Test.** `TestCheckAsksTheServers` in `test/cli`.
