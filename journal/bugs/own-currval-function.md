# An application's own currval could not be called

Status: fixed
Cases: `own_currval_function`

**Found by** the tester of SQL, a model. The call got 42P01.

**Cause.** Every unqualified call of that name was rewritten.

**Fix.** It is left alone if a user's function has the name. In such a database PostgreSQL's own must be written `pg_catalog.currval`, or may get 55000 after its transaction.

**Test.** The script "own currval" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
