# `currval` fails beside a procedure that may commit

Status: fixed
Cases: `currval_beside_committing_call`

**Found by** a tester of the clients, a model.

**How it shows.** `CALL p(currval('s'))` outside a block gets 55000 once another session has drawn on that backend. No wrong value was seen.

**Cause.** `lendSequences` in `relay/sequences.go` lent nothing, since such a `CALL` must come first in its transaction.

**Fix.** A Query of several statements is one transaction, and is lent the values like a block. For a lone `CALL` they are set for the session, in a transaction ahead of it, and the epilogue takes them back.

**Test.** The script "currval beside a procedure that may commit" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
