# pg_repack's trigger pinned every session that wrote to the table

Status: fixed
Cases: `repack_pins_writers`

**Found by** a tester, a model. While pg_repack rebuilt a table, its writers each kept a backend for life. The rest got 53300, and a later switchover ended them.

**Cause.** A volatile C function of an unknown library may keep anything in the process's memory, so its caller is pinned. A trigger's function counted as one.

**Fix.** Two kinds of such function no longer pin. One that is `PARALLEL SAFE` has promised to need no state of its backend. A trigger or an event trigger runs for whoever comes, and no session has asked it to keep anything.
Their transactions are not replayed, the backend is scrubbed for the next session, and a temporary table or advisory lock that they leave still pins. pg_repack's own trigger is known to be a plain write.

**Not covered.** A session that calls any other such function by name is still pinned for life, since extensions such as `pg_variables` exist to keep state, and no SQL shows or clears it.

**Its settings.** That fix lost a setting which such a trigger changed for the session. Its transaction now lists the changed settings before and after the commit, and the session keeps them.
The server lists no custom setting, so those are asked for by name: the session's own, and all that an object or a client of this proxy has read. A session that reads another by name gets 55000, and later sessions have it asked for.
One that is read only by computed names cannot be found by any SQL, and is among [the assumptions](../../docs/effects.md#limits).

**Test.** `TestAnUnknownExtensionPinsOnlyWhoMayHaveLeftStateInIt` and `TestASessionKeepsWhatAnUnknownTriggerSets` in `test/protocol`.
