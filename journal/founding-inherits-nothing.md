# What a cluster inherits from the one that its database came from

**Decision.** A cluster that is founded on a copy is a *trial*: it has no archive, no subscriptions and no proxy whose credential names no cluster. `holdfast adopt --replace` gives it all three.
A copy that would archive is refused until the operator has said `--trial` or `--replace`.

## The problem

The agent guessed from the secret, the addresses, the host and the archive's files whether a backup was being restored or tried. [Three](bugs/trial-takes-over-the-archive.md) [rounds](bugs/trial-passes-for-a-restore.md) of [guesses](bugs/trial-without-addresses.md)
left a trial on the stopped cluster's own host, which took the archive, so that a later restore had 0 of 20 rows. A trial can share every input with a restore, but for the operator's intent.
The guesses also ran only in an adoption. A copy of a node's crashed data directory, as from a snapshot, needs none, and by reading was never looked at.

## Options

| Option | Verdict |
|---|---|
| More guesses | None is left to make |
| A key in the configuration | A trial copies the file |
| Every database that Holdfast has run is refused without a command | Two of the fault cases adopt an upgraded database that has no archive, and so do operators' scripts. Nothing there needs protecting. Argued only |
| A copy always opens, as a trial | A script that restores would silently stop archiving. Argued only |
| **It opens as a trial, unless it would archive** | Chosen. Of 24 cases that restore, adopt or found again, one needed the command: `proxy_ignores_restored_cluster`, which asks for the very opposite of `unbound_proxy_serves_a_trial` |
| A credential that names no cluster serves no replacement either | The chart's credential names none, so every restore on Kubernetes would take a second step, after the operator has already said which cluster is meant. Argued only |
| A trial's subscriptions are disabled in the catalog, as before | That takes a single user's server, which cannot run on a standby's snapshot, and `--replace` could not tell which to enable again. A trial's servers get `max_logical_replication_workers=0` and `archive_mode=off` on their command line |

**What is a copy.** Any backup, also of a plain server, since a rehearsal of the move can spoil that one's archive too. Any database that has the agent's role or files. And any data directory that this agent has not run:
it notes when `PG_VERSION` was born, which no tool can copy. The change time was tried first, but some volume drivers change every file at each mount, so a new cluster whose pod restarted before it had opened would have become a trial. That time still serves on a file system that keeps no other.

**The command** leaves a file in the data directory, with that same time in it, so a copy of the file says nothing. It is deleted once the cluster has opened. From then on the record says whether the cluster is a trial, so `--replace` also works on one that runs.
Without that, a cluster that was upgraded with no command could never begin to archive.

## Found on the way

- A proxy that ignored a cluster stayed linked to its agents, and never reported that it had drained. Every switchover of the trial failed after 30 s. It now answers at once.
- Proxies were told of the first epoch while it opened, before it had a name or a mark. They no longer are.

## What is left

Survivors that are founded again in their own directories go on as they were, with no command: deleting `agent.json` and `etcd` is the operator's word, and the manual has said so all along. A rehearsal of that on clones of whole disks needs `--trial`.
A clone of a whole cluster, with its record, is founded by nobody and is that cluster a second time, as a clone of a plain server is.
A proxy of commit ea48181 does not know the mark.

## Cost

Nothing for a statement. A restore that archives takes one more command, where it took one before only on another host. `origin.go` and the four functions that guessed are gone.
