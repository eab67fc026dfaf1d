# currval gets 55000 in a column's default

Status: open
Cases: `currval_with_many_tenants`

**Found by** the tester of SQL, a model. `currval` gave 55000 with 65 tenants, after `nextval($1)`, and in a default. It is an error, and never a wrong value.

**Cause.** More than 64 sequences, or a bound name, stood for "any", of which only lastval and the session's known ones are read back. A default's call cannot be rewritten.

**Fixed in part.** The limit counts names, so any number of tenants works, and a bound name is looked up in the catalog. The scripts "draws of many tenants" and "draw by a bound name" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol` show it.

**Left.** No SQL gives another backend a session's currval, so a default needs the backend that drew, and only pinning every session that inserts would ensure that.

**Test.** `currval_in_a_later_transaction` is an expected failure in `test/known`.
