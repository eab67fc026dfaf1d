# A setting is lost when the schema check behind it fails

Status: fixed

**Found by** the relay's simulation, in 11 of the first 2,000 seeds that sent the schema check. Not reproduced on a real server.

**How it showed.** `SELECT set_config('app.tenant', '661', false)` succeeded, and the session's next statement had the tenant from before.

**Cause.** A Query that needs no block of the proxy's is followed by the check and then by the statements that read the session's state back, with one Sync.
The check may fail without failing the client, as by a late cancel or for want of memory. The server then skips to the Sync, and the relay took the skipped statements for done.

**Fix.** `Backend.forget`, through which every skipped message passes, marks the reading as failed, so it is sent again.

**Test.** The scene "the schema check behind a change of a setting fails" in `internal/relay/simulation`. It fails without the fix.
