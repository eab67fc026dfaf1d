# `holdfast commits` has no line for a call that began before the span

Status: open
Cases: `commits_omits_a_long_call`

**Found by** the developers. The call's commits within the span are only counted among those that name no client.

**Cause**, by reading: [the message that names the caller](commits-names-no-client-for-some.md) is logged once, ahead of the call, and the log is read only as far back as the span.

**Fix.** None has been tried. Nothing logs a call's end, so reading further back would list every earlier caller.

**Test.** The case, as an expected failure.
