# A definer's SET of a setting that its caller may not read ended the session

Status: fixed
Cases: `definer_sets_hidden_setting`

**Found by** a tester, a model. A `SECURITY DEFINER` function ran `SET dynamic_library_path` in its body, and its ordinary caller got FATAL 08006.

**Cause.** The proxy reads a changed setting back as the session's user, who may not see this one.

**Fix.** It reads the three such settings from the server's list, which leaves out what the user may not see. A value that is missing there stays on the backend, and the session keeps that, as for any superuser's setting that a definer has left changed.

**Cost.** The session is pinned even if the function has reset the value, since nothing can show that. If no more may be pinned it is still ended. A `SET` clause and `SET LOCAL` need neither.

**Test.** `TestADefinerMayChangeASuperusersSetting` in `test/protocol`.
