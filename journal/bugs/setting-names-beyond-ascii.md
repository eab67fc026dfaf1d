# A custom setting whose name is not ASCII was lost, or shown to another session

Status: fixed

**Found by** the tester of the drivers, a model. A LATIN1 client of a UTF8 database lost `app.größe`, which a function had made. With `SET`, or in a LATIN1 database, the session was ended with 08006.
The test for it then showed more: given as a parameter of `set_config`, such a name left its value to the backend's next session, even in UTF8 if it had a capital such as `Ö`.

**Cause.** Names from stored code were in the database's encoding and names from a statement in the client's. All were sent as text, which a backend reads in whatever `client_encoding` it has at that moment.
A bound name was folded by Unicode's rules, and the server folds only ASCII.

**Fix.** Every name is kept in the database's encoding, and goes as `bytea` if it is not ASCII. One that a client writes in another encoding counts as computed.

**Cost.** A session that sets such a name in its own text, in an encoding that the server converts, keeps its backend. It used to be ended or to lose the value, unless its backends happened to have its encoding.

**Test.** `TestASettingsNameMayLeaveASCIIInAnyEncoding` in `test/protocol`.
