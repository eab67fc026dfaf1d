# currval gets 55000 in a column's default

Status: partly fixed
Cases: `currval_with_many_tenants`, `currval_in_a_later_transaction`

**Found by** the tester of SQL, a model. `currval` gave 55000 with 65 tenants, after `nextval($1)`, and in a default. It is an error, and never a wrong value.

**Cause.** More than 64 sequences, or a bound name, stood for "any", of which only lastval and the session's known ones are read back. A default's call cannot be rewritten.

**Fixed in part.** The limit counts names, so any number of tenants works, and a bound name is looked up in the catalog. A schema counts as named by a statement only ahead of a dot, and not as part of any word (`currval_with_namesake`). A Query is cut ahead of a `currval` that follows DDL or code that may draw unseen (`currval_beside_temp_table`). A trigger whose function draws by its arguments has those sequences read back, and `CREATE TABLE AS` has its calls rewritten. The scripts "draws of many tenants", "draw by a trigger's argument, ..." and "draw by a bound name" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol` show it.

**A default** that is exactly a `currval` is now written out in the `INSERT`, where the call gets the session's value like any other. That is done only where the backend lacks the value, so that the statement would have failed.
Three other ways lost, none of them built. Pinning each session that draws would stop applications that work today. Keeping the backend only while nobody wants it fails under load.
`setval` within an `ALTER SEQUENCE` that is rolled back should leave just the currval, but takes the sequence's owner, waits for all who have drawn, and fires event triggers.

**Left.** No SQL gives another backend a session's currval. So a function, a view, any other default, and a default in `COPY`, `MERGE` or `UPDATE` still need the backend that drew. `currval` also gets 55000 within an insert into a table that no catalog shows, such as a temporary one or one from `CREATE TABLE AS` in the same block. That table's defaults could draw first, and the older value must not stand.

`lastval` gets 55000 after a block that ran DDL and then a function. A backend that has no `lastval` cannot show whether that drew on a sequence which has since gone. Letting the older value stand would take proof that neither the DDL nor the function dropped one, and the catalog does not show what a block's own DDL has made of that function. No fix was built.

**Test.** `currval_in_a_later_transaction`. `lastval_after_ddl_and_a_call` is an expected failure.
