# A backend's FATAL went to the session ahead

Status: fixed
Cases: `terminate_behind_a_commit_is_undone`, `neighbours_fatal_ends_a_session`

**Found by** the testers of clients and of the core, both models. A transaction that an operator had terminated ran again and committed, and a session with no idle timeout got FATAL 25P03.

**Cause.** A session whose commit is over stays among its backend's users while it waits for a lease or a catalog. With no reply owed, `Backend.served` named the first user, though the one behind it had the open transaction.

**Fix.** It names the last that has sent anything.

**Cost.** None.

**Test.** `TestAFatalGoesToTheSessionBehindAFinishedCommit` in `internal/relay`.
