# A function was compiled under settings that its backend did not record

Status: fixed
Cases: `setting_in_same_request_compiles_for_others`, `function_keeps_other_schemas_type`

**Found by** the tester of commits, a model. An ambiguous DELETE removed every row, and 1.25 was stored as 1, in sessions that had changed nothing.

**Cause.** A backend records the session's settings from before the request. The request itself could change them first, and so could a function that called the other, by a `SET` clause or as `SECURITY DEFINER`. And a type's meaning left out its schema, so a swap of two schemas changed nothing.

**Fix.** The analysis finds the PL/pgSQL that runs beneath such a function. A request that has any, or that changes the dialect beside code, begins on a backend that has compiled nothing of others', and that backend then goes to no other session. The path counts only for a variable whose type has namesakes, and the role only if it chooses among them. A type now has its schema in the catalog.

**Cost.** A login whenever such a backend would have changed hands. A function's own clause costs nothing.

**Not covered.** In the midst of a transaction, such a request can still find the inner function as other sessions have compiled it. What it compiles itself reaches nobody else.

**Test.** `TestASessionThatFollowsAnotherOnItsBackend`, and the script "function's type beneath a definer, and after a swap" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
