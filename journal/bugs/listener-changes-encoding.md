# A notification came in the listener's former encoding

Status: fixed
Cases: `listener_changes_encoding`

**Found by** the tester of clients, a model. After `SET client_encoding`, `café` arrived as `cafÃ©`.

**Cause.** A session stays with the shared listener of the encoding that it had at its first LISTEN.

**Fix.** A notification that is not ASCII then ends the session with FATAL 08006, as any missed one does. The proxy has no tables to convert it with, and moving to another listener could miss or repeat some.

**Test.** "or else an error" in `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
