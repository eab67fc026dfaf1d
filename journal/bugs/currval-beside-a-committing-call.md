# `currval` fails beside a procedure that may commit

Status: open
Cases: `currval_beside_committing_call`

**Found by** a tester of the clients, a model.

**How it shows.** `CALL p(currval('s'))` outside a block gets 55000 once another session has drawn on that backend. No wrong value was seen.

**Cause.** `lendSequences` in `relay/sequences.go` lends nothing, since such a `CALL` must come first in its transaction.

**Tried.** Lending to a Query of several statements, which leaves the lone `CALL`. That had no tester and no full test run, so it is not in the product.
