# A node that returns with its disk, its file and the proxies' credential from when it was alone

Status: open
Cases: `old_disk_file_and_credential_serve_alone`

**Found by** a tester, a model, who saw that `old_disk_and_file_serve_alone` passes only because it now [issues the credential again](../which-cluster.md) after the cluster has grown. This is that case as it was.

**Cause.** With the other members off, nothing that runs knows that the cluster ever had more than one node.

**No fix is possible** without some witness that was not rolled back. The credential is the one that Holdfast offers.

**Test.** The case is an expected failure.

**Reviewed** by a reviewer of the tests, a model. Agreed: all that the node and the proxy can read is the same as after a restart of a cluster of one, which must serve.
