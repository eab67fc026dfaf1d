# Which cluster a proxy means

**Decision.** A credential that is issued on a node of an opened cluster names that cluster and its voters, and the proxy serves no other. With any other credential,
the nodes in the proxy's file stand in for that. A proxy that moves to another cluster ends its sessions, and takes any epoch.

## The problem

A secret does not identify a cluster. A trial of a backup, a cluster that was founded again and a disk from before the cluster grew all have it, and a proxy stores nothing.
[Four rounds of guessing](bugs/proxy-follows-another-cluster.md) from the number of agents that answer left three cases: a trial that answers alone, an old disk that answers alone, and a restored cluster with a lower epoch.

## Options

| Option | Verdict |
|---|---|
| The proxy stores the first cluster that it sees | Its user can write nowhere, and a new host would know nothing. Argued only |
| Every credential must name a cluster | A credential is made before the first start, and those of commit 72a1acf must go on working. Argued only |
| A floor on the record's version | A node on an old disk counts its own versions past any floor |
| A floor on the number of voters | A cluster may shrink |
| **Names: the record must have had each voter that the credential names** | Chosen. A record keeps removed names for good, so a removal or a replacement needs no new credential |

The same test serves three sources of names. The credential's voters must all be known. So must the voters that a running proxy has seen. And if the credential names no cluster,
most of the nodes in the file must be known, which a trial on one of three hosts fails. Only "most", since a file may list a node before it has joined.

The guesses in `control/client/choice.go` could not be deleted. They are all that protects a credential without a name from a trial that has the same node names.

## Moving to another cluster

The relay never needed epochs to rise; the client's test did. But it also carried sessions across, and would have asked the restored cluster for the verdict on a commit of the former one, and replayed it there.
It now ends them, with 08007 for one that may have committed. A second relay in the process was considered, and dropped since many goroutines hold the first.

## Cost

Nothing for a statement. An update has the list of names, and a node one more field. A credential that names a cluster must be issued again after a restore, a major upgrade or a new founding, and an earlier release cannot read it.
A proxy without one, whose file lists three nodes, no longer serves a cluster that has so far had only one.

## A proxy that remembers

That left a node which returned with its disk and file from when it was alone, beside a credential that nobody had issued again. And it left a trial with the cluster's names, which [now has a mark](founding-inherits-nothing.md).

| Option | Verdict |
|---|---|
| A cluster of one counts as grown only once every proxy has a new credential | It would go on with one copy of each commit until somebody had visited every proxy, and on Kubernetes for ever. `old_disk_from_one_node` grows a cluster under its first credential. A proxy that was off meanwhile is missed all the same. Argued only |
| **The proxy notes each cluster's voters on its disk** | Chosen. It takes no step. The first table turned down storing the *cluster*, which would bar a restore; voters bar only that same cluster's past. The unit gives the proxy a folder |

The notes are empty files that are only ever added, so proxies that share a host need no lock. They are written beside the link, which a slow disk must not hold up.

## What is left

A node, its file, the proxy's credential and file, and the proxy's notes that have all gone back to the time of one node, with every other member off, are the past in every respect. So it is for a proxy that can write nowhere, which says so in its log.
