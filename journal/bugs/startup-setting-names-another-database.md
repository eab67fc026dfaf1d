# A setting in the startup packet chose another database

Status: fixed
Cases: `replication_login_enters_closed_database`

**Found by** a tester (a model). With `options='-c database=payroll'`, a replication connection that the rules had admitted to `app` read `payroll`.

**Cause.** The client's settings went into the server's startup packet behind `user` and `database`, and the server takes the last of two. Only the agent's door checked for that. A key in capitals, and a session of a database with a login trigger, had the same way in by reading.

**Fix.** The login refuses such a setting with 42704, as PostgreSQL does, so that no later path has to.

**Test.** Those cases, in `test/known/fixed`.
