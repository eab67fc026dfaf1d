# A node that returns with its disk, its file and the proxies' credential from when it was alone

Status: fixed
Cases: `old_disk_file_and_credential_serve_alone`

**Found by** a tester, a model, who saw that `old_disk_and_file_serve_alone` passes only because it now [issues the credential again](../which-cluster.md) after the cluster has grown. This is that case as it was.

**Cause.** With the other members off, nothing that runs knows that the cluster ever had more than one node.

**It was thought to have no fix**, and a reviewer of the tests, a model, agreed: it takes a witness that was not rolled back, and the only one was a credential that somebody had to issue again.

**Fix.** The proxy is that witness by itself. [It notes the voters on its own disk](../which-cluster.md#a-proxy-that-remembers).

**Limit.** A proxy that has never seen the grown cluster, or has lost its notes, knows only its credential and its file. If those are as old, nothing anywhere differs from the past.

**Tests.** The case, and `TestAClientFollowsOnlyTheClusterThatIsMeant`.
