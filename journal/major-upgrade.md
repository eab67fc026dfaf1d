# A major upgrade as one command

## The problem

The upgrade was five commands by hand, with options that had to repeat the old `initdb` and `agent.settings`. It could not be rehearsed, and it began by starting the old database outside its agent.
When `pg_upgrade` failed halfway, an agent once adopted the result, and served a database with no tables.

## What it works on

| Option | |
|---|---|
| The old directory, by `pg_upgrade --link` | Quickest, and no room is needed. But the old cluster is gone once the new one starts |
| The old directory, by copying, as the manual had it | The old server must first recover and stop outside its agent. So the way back after a failure is not the ordinary start |
| A copy, and then `--link` from that | Chosen. It copies as much as the last, or clones where the file system can. The old files are only read, and a rehearsal is the same code on a base backup |
| Logical replication to a second cluster | No outage to speak of. But a proxy that moves to another cluster ends its sessions, and sequences and DDL are not carried. Not built |

A copy has the old settings, which may name the old data directory, the archive and publishers. Those are overridden in its files before any server runs.
The new directory gets the old settings before `pg_upgrade` starts, so that one which the release has dropped stops a rehearsal, and not the first start.

Tablespaces and a separate `pg_wal` would each need a copy and a way back on another disk. They are refused for now.

## The other nodes

The agents are stopped, so the command cannot reach their hosts, and each runs it once. That is also the guard against upgrading a stale primary, which cannot know that it was replaced.
A later primary's commits are on a majority, the new cluster needs a majority, and a node with a later timeline refuses to be emptied.

The command does not edit `agent.pg_bin`, since the file may be a template's output.

## Columns' versions

PostgreSQL 15.20 gives every column the option `pg_attver`, and stores that version in composite values. `pg_dump` of 18.6 passes it on as a user's option, which its server refuses.

| Option | |
|---|---|
| Tell the operator to install a newer 18 | It was so at first, and the test cleared the option by hand. There need not be a newer one yet |
| Clear `attoptions`, as the test did | It also loses `n_distinct`, and the parameters of an index's operator class |
| Always take that one option out | A release that knows it carries the versions over, and should get them |
| **Take it out of the copy, unless the new release's own columns have it** | Chosen. It is an `UPDATE` of the catalog, since `ALTER TABLE` reaches no dropped column |

Composite values that were stored before an `ALTER TYPE` read the same on 18.6. Nobody could try what a later 18 makes of their versions.

## A run that is cut

Files were moved into `state.before-upgrade`, and a mark was made in it. A kill in between left a node that lacked its votes or its database, and that only `--undo` could mend.
They now move into a folder of another name, whose rename is the last step. Whoever locks the node next, the command or the agent, puts back what is in it. Taking the absence of a mark for that would have rolled back a node whose old files were half deleted.
The command's programs now die with it, since a `pg_upgrade` that was left over would work on the next run's paths.

A cluster that ea48181 had made, with an archive and the ORM mix's tables, was killed by hand in `cp`, the copy's start, `initdb`, the check, `pg_restore` and `pg_resetwal`, and at three renames on the primary and the last on each standby.
The old files' bytes were the same after each. The old cluster started with the same 15,600 lines of its dump, and the next run gave those on 18.6.
`holdfast up` looks at the data directory's release before it starts an agent, so after a kill at the very last rename it refuses until the command has run again.

## What is shown

One test takes three nodes from 15 to 18 and back, with two refusals on the way, and compares the old directory's bytes after a failure. No large database has been timed.
