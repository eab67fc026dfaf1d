# The idle timeouts did nothing, or started late

Status: fixed
Cases: `idle_session_timeout`, K25 (that setting), D20 (the timeout)

**Found by** a review of commit 3599dc4. A forgotten session kept its advisory lock, whatever `idle_session_timeout` said.

**Cause.** Backends log in with that timeout off, and a `BEGIN` that the proxy answers reaches no server until the next statement.

**Fix.** The proxy [keeps these clocks](../backend-logins.md#timeouts) itself. A reload reaches open sessions within 2 s, and not at once.

**Test.** `TestTimeoutsEndSessionsAsTheyDoDirectly` in `test/protocol`.
