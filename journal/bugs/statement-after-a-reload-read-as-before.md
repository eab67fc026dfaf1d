# A statement that was prepared after a reload was read as before it

Status: fixed
Cases: `statement_prepared_after_reload_is_read_as_before`

**Found by** a tester, which is a model. After `DateStyle` had been reloaded as DMY, `'01/02/2020'` was stored as 2 January at every run.

**Cause.** A statement was recorded as parsed under the values that its client had last been told. When the backend then reported others, the proxy took them for the session's own change, and had the text parsed again under the old ones.
The client's values were stale if it had been idle, had logged in within 10 s, or had had its `DISCARD ALL` answered from the values of its login.

**Fix.** A statement takes the values that its backend reports behind its Parse, except those that the session itself has changed in that transaction. So a read that prepares one under a name has a Sync to itself.
A login's values are remembered only until the configuration changes. Once a reported setting has been reloaded, a reset that would change a reported value goes to a server.

**Cost.** That trip to a server, until the proxy's worker is next replaced.

**Not covered.** From reading the code: a session that has been idle since the reload, and whose Parse the proxy answers on a full pool, or that sends no Sync behind it. And a new worker does not know of earlier reloads, so a reset can report the old value for one request. Statements are read rightly then.

**A form that a list missed.** Code with only bare expressions was spared the question whether its backend has had a reload, by a list of what the planner folds. A standby reloads after the primary, so a plan from between the two could last.
Such code is now asked too at a session's first run, unless the node has been asked within the last millisecond. That costs a `DO` block, at most 1,000 times a second for each node. It was found by reading, and has no test of its own.

**Test.** The case, in `test/known/fixed`.
