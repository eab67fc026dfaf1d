# currval failed if a later statement of its Query drew

Status: fixed
Cases: `currval_before_a_later_draw`

**Found by** the tester of applications, a model. `INSERT INTO lines VALUES (currval('orders_id_seq')); INSERT INTO orders ...` got 55000 on another backend than the one that had drawn.

**Cause.** A piece is lent no value that any of its statements may change, and the two went as one piece.

**Fix.** The Query is cut between a statement that reads a value and the first that may change it. That costs it a round trip.

**Test.** `TestASessionThatFollowsAnotherOnItsBackend` in `test/protocol`.
