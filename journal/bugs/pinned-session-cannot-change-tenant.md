# A pinned session that changed its search path got 40001 at every try

Status: fixed
Cases: `pinned_session_cannot_change_tenant`

**Found by** the second tester of the proxy, a model. A migration held an advisory lock, set another tenant's path and called a function. It came with [the rule for compiled functions](plan-of-another-session.md), and no release had it.

**Cause.** The session was pinned to a backend that had compiled the function for others on its first path, and could not move afterwards.

**Fix.** A statement that may pin gets a backend that has compiled nothing for anybody else. That can cost a login.

**Test.** The script "function's row type in a pinned session" in `test/protocol`.
