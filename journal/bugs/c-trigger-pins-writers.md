# pg_repack's trigger pinned every session that wrote to the table

Status: fixed
Cases: `repack_pins_writers`

**Found by** a tester, a model. While pg_repack rebuilt a table, its writers each kept a backend for life. The rest got 53300, and a later switchover ended them.

**Cause.** A volatile C function of an unknown library may keep anything in the process's memory, so its caller is pinned. A trigger's function counted as one.

**Fix.** Two kinds of such function no longer pin. One that is `PARALLEL SAFE` has promised to need no state of its backend. A trigger or an event trigger runs for whoever comes, and no session has asked it to keep anything.
Their transactions are not replayed, the backend is scrubbed for the next session, and a temporary table or advisory lock that they leave still pins. pg_repack's own trigger is known to be a plain write.

**Not covered.** A session that calls any other such function by name is still pinned for life, since extensions such as `pg_variables` exist to keep state, and no SQL shows or clears it.
A setting that an unknown C trigger changes for the session is lost at the next scrub.

**Test.** `TestAnUnknownExtensionPinsOnlyWhoMayHaveLeftStateInIt` in `test/protocol`.
