# UPDATE pg_settings took a shared backend's reset_val

Status: fixed
Cases: `update_settings_to_reset_val`

**Found by** the tester of clients, a model. The search path silently became the server's, and not that of the startup packet.

**Cause.** The target of an UPDATE counted as replaced by its stand-in, which it cannot be.

**Fix.** It gets 0A000, as stored code that reads those columns does.

**Test.** "or else an error" in `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
