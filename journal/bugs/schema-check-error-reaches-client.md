# A write got the error of the proxy's own schema check

Status: fixed
Cases: `schema_check_error_reaches_client`

**Found by** a tester, a model. A quick `UPDATE` met a new trigger that changes a setting, and got 42704 with the check's text. So did a writer beside pg_repack.

**Cause.** The check fails such a write on purpose, so that it runs again. If the proxy had heard of the trigger by then, it added the trigger's effects to the attempt. Only an attempt that would
leave nothing in the session was run again, although the rollback had undone them. The timeout of a stacked write could reach a client in the same way.

**Fix.** The write runs again unless a rollback may not have undone it: it may have acted outside the transaction, called `setval` or pinned the session. And the error is replaced as it arrives,
so what a client can see is 40001, with no command tag ahead of it.

**Test.** `TestAWriteThatFailsByTheSchemaCheckIsNotToldSo` in `test/protocol`.
