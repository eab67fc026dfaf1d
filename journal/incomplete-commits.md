# `holdfast commits` fails in place of guessing

**Problem.** An operator repeats whatever the list lacks, so a line that is missing doubles a write. A `CALL` names its client once, when it begins, and a role can log one of its own markers again.
Each fix had covered one more form (`commits_omits_an_older_call`, `commits_believes_a_repeated_marker`).

**Rule.** The command succeeds only if every commit of the span is accounted for, once. Otherwise it prints what it has, says "incomplete" and exits with 1.

| Option | |
|---|---|
| Read older log for calls | What there was: 5 s, and the log may be gone |
| Any transaction with no client fails the command | It would nearly always fail. Any other proxy's open transaction has no marker yet, and autovacuum commits too |
| Only commits do, and not autovacuum's | Chosen |

An open transaction cannot be a lost proxy's, since the agent ends those backends first. Autovacuum's commits are told by their records: they store statistics or shorten a file, change no other row, and have no subtransaction.
A commit with no record at all is not excused, since it may have notified or written to an unlogged table.
One that also ran `ANALYZE` has autovacuum's very records, and was excused at first. Now the server's counters must prove that no session has analyzed any table of that database since the commit before those records:
`last_analyze` is not autovacuum's, and never goes back. A reset, or a later failover or restart, leaves no proof. Looking for an unanswered caller's note was dropped, since that log may be gone.

**Wrong guess.** "A token that comes twice" seemed enough for repeated markers. But the signature covered only the client, so a role could change a digit. It now covers the digits that name the commit.
With an IPv4 address that is still one block of SHA-256. The signature of ea48181 still counts, for a fleet that is being upgraded.

**Argued and dropped.** A time or a log position in the signature would only shorten the window for an exact copy, and the token must be made again unchanged at a failover.
So one form is [left](bugs/forged-line-of-commits.md).

**Deleted.** The walk through older log, and the second reading for the unsigned markers of e453cbd.

**Cost.** The scan also returns changes. Over a million inserted rows the command took 2.2 and 2.4 s before, 4.3 and 4.5 s with a row for each change, and 2.6 and 3.1 s with one for each page. A direct connection's write, a subscription's, or the end of a session with temporary tables makes the list incomplete.
