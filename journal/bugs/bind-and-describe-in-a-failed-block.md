# In a failed block, an empty Bind succeeded and a Describe failed

Status: fixed
Cases: none

**Found by** a tester, a model, and by the random sessions. PostgreSQL refuses the Bind of an empty statement with 25P02, and describes any statement that has no rows.

**Cause.** The proxy answered the Bind itself. It left the Describe to the backend, which had to prepare the statement first and could not.

**Fix.** It refuses that Bind, and answers the Describe from the types that the statement was first described with. A block that the proxy has ended is as before, so a driver's ping does not use up its error.

**Left.** The proxy has no description of the unnamed statement, an `EXECUTE`, a `FETCH`, or one that no server has seen. Those may still get 25P02.

**Test.** `test/protocol/testdata/failed-blocks.txt`, and the random sessions.
