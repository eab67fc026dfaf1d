# A founding claims its timelines

**Decision.** Before its first promotion, a cluster proves by the archive itself that no other has had its epoch or a later one. If one has, the promotion fails with the least epoch that will do, and the next claim in etcd takes that.

## The problem

A founding added 100 to its database's timeline. [Two foundings on one database took the same](bugs/second-founding-takes-the-firsts-timelines.md), and a restore follows the highest that it can reach.
The manual's archive can only be written: a name can be tested only by storing something under it. And the history files have gaps on purpose. Behind an upgrade or a kept trial a gap keeps older backups from following a log that the archive lacks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| An epoch from the clock | PostgreSQL chooses a timeline by an unbroken run of history files, and so does a restore. That would take millions |
| Always demand a `restore_command` | It stops the manual's own set-up in an emergency, and cannot say how far beyond a gap to look |
| Offer the new epoch's own history file first | Two foundings on one snapshot write the same bytes, which the manual's command accepts |
| Offer a unique placeholder just below the epoch | It finds a run that has come this far, but not one that begins above. That is the kept trial's case |
| Close every gap | Restores of the backups from before an upgrade would fail, and an undone upgrade could not archive |
| **That placeholder, and a label for each block of 100 timelines in which a run has begun** | Chosen |

The labels are kept unbroken from the first block. A free label so proves that every other run began in a lower block, and a free history file that none has grown this far.
They have the name of a backup label of timeline 0, which archives take and no restore reads. Running clusters write none, so an archive of an earlier release needs no step.

## The placeholders below

Some of them exist already after a second founding, and the server's archiver cannot tell that from a failure. So the founding stores them itself, one at a time and downwards, and moves the mark past them. [Eight at a time failed](bugs/founding-misuses-the-archive.md).
Without a `restore_command`, a file counts as there if it is refused five times, with other files taken in between. An upgrade stores none and withdraws its earlier WAL, since no backup leads to it.

The first version moved an adopted database's mark too. A new primary offers again whatever lies beyond a mark, so with `test ! -f`, three runs of eight had a file refused for good. That mark now stays zero, and the status files say what is stored.

## What is left

- An upgrade still skips by the note in the agent's role. That now only chooses the size of the gap, and the claim decides.
- A cluster that goes on after `--undo` meets the upgrade's run after about 200 epochs. `holdfast check` then fails.
- The first adoption of a plain server goes ahead with an archive that overwrites and cannot be read, and so does a major upgrade. Nothing shows that either has been done before.
- pgBackRest's expiry deletes the labels, and the histories below its oldest backup. A claim also asks for its epoch's own history, which finds an earlier founding only until that has a backup in a later epoch and no older one.
- From the last placeholder until the epoch's own history is archived, the latest timeline is a placeholder, and a restore must name its timeline.
- A run that an earlier release began beyond a gap has no label, and is found only if it covers the claimed timeline.
- A new, empty cluster claims nothing, and neither does one that turns archiving on later. `history_command` is not asked.
