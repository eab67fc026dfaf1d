# A definer's SET of a setting that its caller may not read ends the session

Status: open
Cases: `definer_sets_hidden_setting`

**Found by** a tester, a model, as a lead, and since reproduced. A `SECURITY DEFINER` function ran `SET dynamic_library_path` in its body, and its ordinary caller got FATAL 08006. A `SET` clause and `SET LOCAL` work. It is an error, and never a wrong value.

**Cause.** The proxy reads a changed setting back as the session's user, who may not see this one.

**Not tried.** The session would have to be pinned without the value being read.

**Test.** An expected failure in `test/known`.
