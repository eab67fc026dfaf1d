# A proxy followed the highest epoch that it heard of, whichever cluster had it

Status: fixed
Cases: `proxy_follows_restored_copy`, `earlier_clusters_disk_stops_all`, `proxy_prefers_the_abandoned_majority`, `running_proxy_moves_to_trial`, `proxy_follows_trial_as_it_opens`, `proxy_leaves_majority_for_trial`, `proxy_starts_beside_a_trial`

**Found by** the tester of the operator's tools, a model. A removed node was still in a proxy's file, and a backup was founded as a cluster on its host, with the same secret.
The restarted proxy served that copy, which had none of 20 rows, and acknowledged a write there. A node that came back with [an earlier cluster's disk](another-clusters-disks-win.md) sent running proxies to an epoch that nobody served.

**Cause.** An agent's update did not say whose epoch it named.

**Fix.** `control/client/choice.go`. It names the database's identifier and the number from the founding. A proxy that starts takes the cluster of most of its configured agents, and waits up to 0.5 s for their word. With as many of each it serves nothing.
A running proxy changes clusters only for one that has more agents linked than any other, and most of its own.
It must also answer at the address of a member: the tester of that fix, a model, showed a proxy move to a trial on a removed host while its own agents were down for 2 s.
The next tester did so while the trial opened its first epoch, and named no cluster yet. Taking such an update only from a member's name was not enough: one more tester gave the trial that name, on a stopped standby's host, and the proxy left two agents that served it.
It now counts only while no agent has named a cluster, so a proxy that starts in that very moment, and hears the trial first, can still take it.
A proxy that had been paused for 4 s moved once in five runs, since it reached the trial before its own agents. It now tries each broken link again first. One that cannot reach its own agents still moves.

**A first try** always took the cluster of most. A tester, a model, founded a cluster again on one survivor and brought the two lost nodes back, and a restarted proxy served the old data.
Nothing tells that from the trial. So a proxy that starts now hears all its agents, and serves nothing while another cluster has a higher epoch and most of its own agents up.

**The last form.** A proxy that started while only the other cluster's agent answered followed that one. Now [its credential or its file says which is meant](../which-cluster.md), and the rules above serve only a credential that names none.

**Cost.** A proxy whose file lists a silent agent, or as many dead ones as live ones, starts 0.5 s later. One that reaches only a minority of a restored cluster's agents, or none at a former member's address, needs a restart. An update has one more field, which an earlier release ignores.

**Test.** `TestAClientFollowsTheClusterOfMostAgents` and `TestAClientFollowsOnlyTheClusterThatIsMeant` in `internal/control/client`.
