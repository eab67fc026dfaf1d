# Code and its session disagree on a prepared statement

Status: partly fixed
Cases: `code_misses_a_prepared_statement`; fixed: `deferred_text_changes_statements`, `set_constraints_prepares_a_statement`

**Found by** a tester of the fixes to session state, a model, in random runs against a direct connection. A statement that a deferred trigger's free text had prepared got 26000. Its `DEALLOCATE ALL` ended the session, or gave the commit 08007. e453cbd also loses the statement.

**Cause.** Statements were watched only where the proxy fires deferred triggers itself. It leaves those with free text to the commit, so only a lone Query, whose own watch lasts until the epilogue, was covered.

**Fix** (`sendAtCommit` in `relay/own.go`). The watch also goes around such a commit, and around a `SET CONSTRAINTS` that may fire them.

**Cost.** One reading of the backend's statements for such a commit, and the backend parses its own again.

**Left.** No watch goes around a write that fires a trigger made in its block, or a `FETCH` that runs a constant `PREPARE`. A failed block that names the statement closes it before it has been read back. Free text finds one of the session's only if the backend happens to have it, or a constant names it.
Each gives 26000. The epilogue adopted the first for a while, which [also took strangers' statements](skipped-close-leaves-a-strangers-statement.md). No fix was tried.

**Tests.** The cases.
