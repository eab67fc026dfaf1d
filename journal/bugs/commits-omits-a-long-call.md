# `holdfast commits` has no line for a call that began before the span

Status: fixed
Cases: `commits_omits_an_older_call`

**Found by** the developers. The call's commits within the span are only counted among those that name no client.

**Cause**, by reading: [the message that names the caller](commits-names-no-client-for-some.md) is logged once, ahead of the call, and the log is read only as far back as the span.

**First fix.** The walk went on through older log for 5 s, and listed each client whose last known work was a call. A call that began further back, or in log that was gone, still had no line.

**Fix.** That walk is deleted. The command [says "incomplete" and fails](../incomplete-commits.md).

**Test.** The case, which also has the steps of the former `commits_omits_a_long_call`.
