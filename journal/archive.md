# An archive with no hole

## The problem

With `archive_mode = on`, a standby marks each segment that it receives as archived. So what the primary had not archived when it
died was never archived, and a restore "completed" at the hole. An epoch that was claimed and abandoned left no history file, and a restore
looks for the latest timeline only up to the first that is missing. After eight changes of primary, with a command that takes 0.2 s, a restore
lacked the last rows and `holdfast check` had no complaint.

A base backup did not start either. The sizes that a standby must match were in the agent's files, outside the data directory, and its `pg_hba.conf` refused everybody.

## Options

Only the last was built; the others were argued.

| Option | Verdict |
|---|---|
| Demand `archive_mode = always` | Every node archives everything, and the manual's `test ! -f ... && cp` jams on the second |
| Wrap `archive_command` in a program of ours | Does nothing for `archive_library` |
| Let the old primary finish | It may never come back |
| A new primary offers all the log that it has | Up to 16,000 segments ahead of the current ones, and still a hole if the archive was further behind |
| **A mark, and PostgreSQL's own status files** | Works for any command or library |

The primary moves the mark over each segment that is `.done`, at one `stat` for each, and sends it with its heartbeats. Each server stores it, and
keeps its log from there with a slot. It is stored in the data directory and never lies beyond that server's own log, so a rewind or a copy brings one that fits. A rewind [keeps the slot](bugs/rewind-drops-archive-backlog.md).
An old mark only has more offered again, so it is not synced. A server that was copied after the archive fell behind reads the backlog from the others.

## The file that is there already

The mark is some 50 ms old, and a primary that is cut off goes on archiving. So the successor can offer a file twice, and a careful command
refuses it for ever. The same goes for the history file and the `.partial` segment of an abandoned epoch, where even pgBackRest refuses, since the content differs.

An exit status does not tell "already there" from "disk full", and the agent cannot look into the archive. It first took a file that was refused in four rounds, while others were taken, to be there.
That [left a hole](bugs/archive-refusal-taken-as-success.md) in a nearly full archive. Now the file is set aside, kept and reported.

Two more causes were found by reading, and removed. The history files that the agent wrote for followers had other bytes than the server's. And the agent killed the
archive command with its server, at every switchover too, which can leave half a file that `test ! -f` then protects. The command now gets 3 s. A power loss can still do that.

## Restoring

The primary's agent records its sizes in `postgresql.auto.conf`, the one settings file that every backup takes along and every server reads. Writing them there at each start was
turned down: a mistyped `backends` would have stayed after the file was corrected.

An agent starts a server as a standby with no `restore_command`, so it would have dropped a backup's `recovery.signal` and opened without the archive's rows. Adoption now
recovers it, in the single-user run that sets the agent's password. That run turned out to fail on any database that had the agent's role already, since `exit_on_error` outranks an exception handler.

## Founding again

A survivor cannot know which of the timelines that it skips the lost nodes have archived, and [a placeholder replaced such a history](bugs/refounding-overwrites-a-history.md).

| Option | Verdict |
|---|---|
| Always demand a `restore_command` | The manual's own command never overwrites, and its users would be stopped in an emergency for nothing |
| Open, and withhold the placeholders | A restore of an earlier backup would silently follow the lost nodes. Argued only |
| Test the archive with a history file | Its name may be one that an earlier founding has used, and pgBackRest reads those names. Argued only |
| **Use a `restore_command` if there is one, and else test with a backup label of timeline 0** | Chosen |

The test stores a file, and offers other content under its name. A refusal shows that the archive keeps what it has. The first plan ended there, but `test -e ... || cp` accepts and keeps. So the name is offered once more with no file behind it:
success shows that the command did not read. A pipeline that hides its errors passes that too, so a new name without a file must fail. An `archive_library` cannot be tested, and needs the `restore_command`.

A `restore_command` must first fetch the test's file, since a broken one looks like an empty archive. One that fails just once still passes for an absence: PostgreSQL gives both one exit status.
An adopted database was at first spared all this, as it has no lost nodes. It may have had an earlier founding, so every founding now [claims its timelines](timeline-claims.md).

## Under Patroni

None of this applies. It takes renaming status files in a data directory that is Patroni's, before and after a promotion that the agent does not make, and a slot on each standby, where Patroni drops those that it does not know.
SQL can create a `.ready` file with `COPY`, but one that the archive refuses as a duplicate would jam the archiver for good. So the agent [runs the command itself](bugs/archive-hole-under-patroni.md).
A server that was copied anew [fetches the backlog](bugs/patroni-forgets-archive-hole.md) with the same code as Holdfast's own agents, but already as a standby.

## The cost

PostgreSQL 18, three nodes, on a shared machine with a load of about 75 on 32 cores. Single runs.

| With archiving | Before | After |
|---|---|---|
| From the decision to the opening, median and range of eight | 114 ms (92 to 169) | 138 ms (104 to 182) |
| Idle primary, agent and server, share of a core | 25% | 27% |

The promotion waits for none of this work. The ranges overlap, and the "after" run also had the logins that [server-settings.md](server-settings.md) has since moved out of a promotion.
While the archive is behind, every standby keeps as much log as the primary does.
