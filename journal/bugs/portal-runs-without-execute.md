# A statement that no Execute ran left its role to strangers

Status: fixed
Cases: `fetched_portal_leaks_role`, `bind_alone_loses_setting`

**Found by** the tester of clients, a model. A client bound a named portal to a `set_config` of its role, and ran it by SQL's `FETCH`. It lost the role, and later sessions on that backend had it.
A setting that a domain's check made was lost too, at a lone Bind or if only the Parse named the domain.

**Cause.** Changes to a session were noted only at an Execute, and the analysis does not see the types of a Parse.

**Fix.** If a Bind of such a statement is not followed by its Execute, the transaction [reads all settings back](setting-made-out-of-sight.md) and the backend is scrubbed. A parameter's type that may change the session gets 0A000 unless the statement's analysis has that change too.

**Cost.** Two readings of `pg_settings` in those transactions.

**Test.** "a portal that no Execute runs" of `TestStateIsReadBackOrItsUseFails`, and `TestWhatOnlyTheServerCanTell`, in `test/protocol`.
