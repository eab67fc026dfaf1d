# `holdfast member add` failed while the cluster grew

Status: fixed
Cases: none

**Found by** a model, and reproduced in three of six runs of the manual's steps from one node to three.

**How it showed.** "etcd: context deadline exceeded", or "no agent answers".

**Cause.** It asked once, just when the agents restart with the new list of nodes and their etcd takes in a member.

**Fix.** It asks again for 20 s while agents refuse the connection or the call. With every agent down, the error comes that much later.

**Test.** `TestAddOutwaitsAnEtcdThatIsTakingInAMember`.
