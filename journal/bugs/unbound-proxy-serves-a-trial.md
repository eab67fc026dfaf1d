# A proxy whose credential names no cluster serves a trial

Status: fixed
Cases: `unbound_proxy_serves_a_trial`

Found by the developers.

**How it shows.** A backup is founded as a cluster with the real one's secret, names and addresses. Such a proxy serves it, without the later rows.

**Cause.** A proxy stores nothing, and all that it is told is the same as after a real restore, which it must serve.

**Argued, and not built.** Refusing every adopted cluster to such a proxy would stop those that run today, and any whose credential is made before the first start.
Refusing a second cluster for the life of the process would miss each proxy that starts. [The credential](../which-cluster.md) is the way to say which is meant.

**Reviewed** by a reviewer of the tests, a model. Agreed: a proxy that starts has no input that differs between the trial and a real restore.

**Fix.** It has one now. [The record says that the cluster is a trial](../founding-inherits-nothing.md), and only `holdfast adopt --replace` says otherwise. Clusters that run today have no such mark.

**Tests.** The case, `trial_inherits_nothing_until_told`, and `TestAClientFollowsOnlyTheClusterThatIsMeant`.
