# The unnamed statement's rows came in other types than were described

Status: fixed
Cases: `unnamed_statement_changes_type`

**Found by** the tester of clients, a model. After an ALTER between Describe and Bind, eight bytes came for an int4.

**Cause.** Only named statements kept their description, so the unnamed one was parsed afresh on the next backend.

**Fix.** Once the client has described it, it keeps its types and is checked like the others. That costs one more Describe in the same packet.

**Test.** The script "unnamed statement" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
