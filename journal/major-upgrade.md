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

## What is shown

One test takes three nodes from 15 to 18 and back, with two refusals on the way, and compares the old directory's bytes after a failure. No large database has been timed.
