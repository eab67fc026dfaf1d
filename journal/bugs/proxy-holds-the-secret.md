# A proxy's host could log in as the superuser

Status: fixed
Cases: K23

**Found by** a review of commit 3599dc4, by reading.

**Cause.** Every process derived one identity from the cluster's secret, which also yields the agents' login and opens etcd. The lookup of a role returned its verifier.

**Fix.** Proxies have [a credential of their own](../proxy-credential.md), good for a list of calls. Logins are no slower, but the protocol changed and the upgrade has a step for it.

**Test.** `TestAProxysCredentialDoesOnlyWhatAProxyNeeds` in `test/operate`.
