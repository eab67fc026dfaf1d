# A stolen proxy credential reads statements and ends sessions

Status: no bug
Cases: none

**Found by** a reviewer of the code, a model, in [the manual's table](../../docs/security.md#the-proxies-credential).

**Why it is no hole.** No role or client can get the credential: it is a file on the proxies' hosts. A proxy needs those powers to serve `pg_stat_activity`, cancels and role defaults.
They resemble those of a monitoring role with `pg_read_all_stats` and `pg_signal_backend`, except that they reach superusers' sessions too. It gives no login and no row.

**What remains.** It changes only with the secret, which takes a stop of the whole cluster. Until then, keep the thief from the agents' ports.

**Test.** `TestAProxysCredentialDoesOnlyWhatAProxyNeeds` in `test/operate` holds the bounds.
