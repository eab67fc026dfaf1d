# A JDBC batch that gets 53300 is half stored

Status: open
Cases: `refused_jdbc_batch_is_half_stored`

**Found by** a tester (a model). With autocommit on and a full pool, `executeBatch` raised 53300 with hundreds of rows stored, and the manual's retry stored 511 of them twice.

**Cause.** The driver sends a Sync after every 256 statements and waits for the replies. Each part is a transaction of its own, and the refused one did not run. Nothing on the wire says that it belongs with the last.

**Fix.** None has been built. A direct connection stores the earlier parts too when a later one fails, but fails only for its data. The proxy could let a session that has just committed go ahead in the queue, which would narrow this and not end it.

**Test.** That case, in `test/known/cases`, is expected to fail.
