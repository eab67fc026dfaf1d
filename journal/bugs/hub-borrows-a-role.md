# Listeners depended on the role and the quota of the first

Status: fixed
Cases: `listener_ends_with_a_strangers_role`, `listen_under_a_quota_of_one`

**Found by** a reviewer of the code, a model, and the tester of clients, a model. A switchover ended all listeners once the first one's role was gone. With a quota of one backend, `LISTEN` waited for itself.

**Cause.** A hub logged in as its first listener for life, and counted as that one's session.

**Fix.** It listens again as the present listener that logged in last, and tries the others' roles if that is refused. Its backend counts against no quota.

**Cost.** A quota can be exceeded by one backend for each hub. Each refused login adds to the fleet's wait.

**Test.** `strangersRoles` in `TestHoldersAndListenersWithTheDefaults`; `TestAHubCountsAgainstNoQuota`.
