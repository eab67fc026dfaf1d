# Disks that were left from a rehearsal replaced the adopted database

Status: fixed
Cases: `rehearsal_disk_wins`, `earlier_clusters_disk_stops_all`, `adopted_beside_running_rehearsal`, `trial_on_removed_host_takes_over`, `last_release_drops_founding`, `last_releases_rehearsal_wins`

**Found by** the tester of the operator's tools, a model. An adoption was rehearsed on a base backup. The real database was then adopted on one node, and the other two were added without being emptied.
The first resigned and was rewound to the rehearsal, and none of its 40 rows was left on any node. One left-over data directory at the founding did the same.
And when one node came back with the disk of an earlier cluster on the same hosts, the other two took over its record, served nothing, and asked to be emptied.

**Cause.** Copies of a database have one system identifier, and the rehearsal had the higher epoch. Records and promises were compared across the two clusters, and a founding election took the longest log.

**Fix.** `cluster/rival.go`. Two records that have each opened an epoch, under different numbers from their founding or on different databases, are rivals. Neither is newer than the other, a rival's messages are ignored, and its etcd is neither believed nor written to.
A member of the embedded etcd that has been given a rival's record leaves and stays out, so that etcd is founded again if most have.
The left-over nodes wait, and say why. A node that hears a rival serve in a higher epoch keeps its data but does not lead, since proxies would prefer that one.

A vote says whether its database has just been adopted. A new cluster then chooses no winner while any other node has a database. The key `adopt` would not do for that: it may still be set when a cluster is founded again on its survivors, where the longest log must win.

**A first try** left a node open to any primary until its own first epoch had opened. The same tester left the rehearsal running, and the database that had just been adopted was rebuilt from it. Such a database now neither follows nor is rebuilt before it has been promoted.

Another tester, a model, founded a trial on a removed host whose etcd the agents still watched. During its first election its record had no number yet and a higher claim, so they took it, and were rebuilt from the backup. Such a record is now a rival too.

A data directory alone has no record. If its timeline has the number of one of the cluster's epochs and begins elsewhere, the node now fails to follow, and is compared with the primary.

A cluster that commit 3599dc4 founded has no such number. Its rivals are those that have one and are over 50 epochs ahead, as a cluster that is founded on its backup is. That hole was found by reading: the trial's case passed on such a cluster in three runs without the rule.

**A wrong guess** was that a cluster never loses its number, so that any number made a rival. A tester, a model, ran commit 3599dc4 on two standbys for a while, which stored the record without it. Every node then refused the others.

**A second wrong guess** was that such a cluster is always that far ahead. One that was founded on timeline 1, as most adopted databases are, left no gap.
Another tester of the operator's tools, a model, rehearsed with commit 3599dc4, adopted with this release, and lost all 41 rows.
Every adoption now leaves the gap, which costs 100 small history files. `TestADatabaseThatIsAdoptedOnItsFirstTimelineIsNotItsRehearsal` fails without it.

**Left.** Two clusters that commit 3599dc4 founded on one database are not told apart, nor is one of those from a trial on a backup that is over 50 epochs old. [Proxies](proxy-follows-another-cluster.md) have a rule of their own.
A data directory whose timeline has the same number and begins at the same place passes for the cluster's.

**Cost.** A former member that returns to a cluster that was founded again has to be emptied, as the manual asks. It used to be rebuilt if its epoch was the lower. A vote has one more field, which an earlier release ignores.

**Tests.** `TestAClusterThatWasGivenNoNumberIsNotATrialOnItsBackup`, `TestTheFirstElectionOfAnotherClusterDeposesNobody`, `TestNodesOfAClusterThatWasFoundedSeparatelyReplaceNothing`, `TestAPrimaryKeepsItsDataButDoesNotServeBesideARivalThatProxiesPrefer` and `TestALeftOverLogDoesNotWinOverAnAdoptedDatabase` in `internal/cluster`.
`TestTheEtcdOfAnotherClusterIsNeitherBelievedNorChanged` and `TestAnEtcdThatHasBeenGivenAnotherClustersRecordIsFoundedAgain` in `internal/agent/store`, and `TestAnAdoptedDatabaseIsToldFromAnotherClustersCopy` in `internal/agent/postgres`.
