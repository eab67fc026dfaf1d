# A skipped Close gave a session another's prepared statement

Status: fixed
Cases: `free_text_adopts_a_strangers_statement`, `failed_batch_adopts_strangers_statements`, `skipped_text_adopts_a_strangers_statement`, `code_executes_a_strangers_statement`, `code_runs_a_strangers_statement`

**Found by** the testers of the core and of clients, both models, in random runs against a direct connection. After a batch had failed, a session that ran free text was given other sessions' `PREPARE`d statements, over its own. No fault was needed.
Code that ran `EXECUTE` could reach them too, which e453cbd also has.

**Cause.** The proxy struck a name from its list of a backend's statements when it sent the Close. After an error the server skips that. [The reading after free text](free-text-loses-holdings.md) took whatever the list lacked for the text's own.

**Fix.** A skipped Close, or a failed or skipped Parse, leaves the name in the list as nobody's, so it is closed before anything can use it. A statement is adopted only if the server shows that it was prepared after the sentinel, which goes just ahead of the code. Any other unknown one pins the session.
If the sentinel itself is skipped, its absence no longer counts as a `DEALLOCATE ALL`.

**Cost.** One more Close after such an error.

**Tests.** The cases, and "free text that an error skips" of `TestStateIsReadBackOrItsUseFails`.
