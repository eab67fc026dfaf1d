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
That left [one form](bugs/forged-line-of-commits.md), and was [a wrong guess](#dated-tokens).

**Deleted.** The walk through older log, and the second reading for the unsigned markers of e453cbd.

**Cost.** The scan also returns changes. Over a million inserted rows the command took 2.2 and 2.4 s before, 4.3 and 4.5 s with a row for each change, and 2.6 and 3.1 s with one for each page. A direct connection's write, a subscription's, or the end of a session with temporary tables makes the list incomplete.

## Dated tokens

**Problem.** A copy was caught only if its original lay in the log that the command happened to read. There were four forms: a role's own marker, one from another proxy (which hides an unnamed commit),
a preparer's name (whose token was the same each time), and a marker with its own XID in a transaction that rolls back (a line that says "not yet").

**Rule.** A token says where its original can be, and a marker is believed only if no other has its token from there on.
The proxy signs the epoch and the safe position that it notes for a verdict anyway, so it can make the token again at a failover. The command reads back to the earliest position of any marker that bears on the list.
If that log is gone, or the token has no date, the list is incomplete. The position is no window in which a copy passes. It only says how far to look.

| Option | |
|---|---|
| Sign the XID | The proxy would need a round trip to learn it |
| Sign a time, and doubt a marker that comes much later | A copy passes within the window. A lone statement's marker is sent with it, so the window would have to be as long as any statement |
| Doubt what follows a caller's note | A `DO` can have begun before any log that is left, and a direct connection writes no note |
| Read all the log that is left | The original may be gone |
| Sign a position, and read back to it | Chosen. The others were argued, and not built |

**The original must be in the log.** That was not so in two ways.

- The proxy passed on the marker's notices and its error's context, so `client_min_messages = log` or `log_parameter_max_length_on_error` showed any role a token, even of a marker that failed. Those are now dropped.
- A failover can lose the original after a role has read it. So a token of an earlier epoch is disputed behind the promotion's record. The position alone cannot tell that: a new primary's first safe position may lie before the fork, and an old one's beyond it.

A role that may read the server's own text log, with parameters, can still find the token of a marker that failed. It is trusted as the operator is. A caller's note stays undated, since its line claims no commit.

**Markers of ea48181** keep their lines and their verdicts. They have no date, and their signature lets a role change the name, so nothing can tell a copy. One in the span makes the list incomplete.
To believe them would have left the fault open for good, since a role can keep such a token beyond the upgrade.

**Cost.** No byte of log and no round trip: 35 of the token's 83 random bits became the date, and the signature is still one block of SHA-256. It took 124 to 135 ns before and 127 to 140 ns after, in three runs each.
Two commits of one client at the same safe position have the same token once in 2^48. The command reads back to where the slowest statement of the span began.
Only the position's low bits are spelled, and all are signed, so a marker that comes over 8 GiB of log after its statement began names no client.
