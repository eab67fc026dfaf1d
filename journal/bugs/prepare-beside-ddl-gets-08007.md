# An interrupted PREPARE gets 08007 if its function has just changed

Status: open
Cases: `prepare_beside_ddl_gets_08007`

**Found by** a tester of the core, a model, with the checker of clients' records. The case shows it every time, on PostgreSQL 15 and 18, and so does commit e453cbd. Nothing has taken effect.

**Cause.** A `PREPARE` is sent with no marker. If a function that it names changes while it is under way, `mayHaveWrittenUnmarked` in `internal/relay/recover.go` takes it for a read that may have run the new definition.
A change that has not committed does not cause it.

**Fix.** None has been tried. That test could pass over `PREPARE`, as [the replay's does](prepare-gets-unknown-outcome.md).

**Test.** The case is an expected failure in `test/known`.
