# `holdfast commits` has no line for a call that began before the span

Status: partly fixed
Cases: `commits_omits_a_long_call`, `commits_omits_an_older_call` (open)

**Found by** the developers. The call's commits within the span are only counted among those that name no client.

**Cause**, by reading: [the message that names the caller](commits-names-no-client-for-some.md) is logged once, ahead of the call, and the log is read only as far back as the span.

**Fix.** If the span has a transaction that names no client, the walk goes on through older log, and lists each client whose last known work is a call. The answer says how far back it got.

**Cost.** Up to 5 s more. Nothing logs a call's end, so a client whose call ended long ago gets a line too. Every such line says "perhaps".

**Left.** A call that began further back than those 5 s reach, or in log that is gone, has no line.

**Test.** The case.
