# A function compiled before a second tenant existed kept the first one's types

Status: fixed
Cases: `second_tenant_gets_first_ones_type`

**Found by** the second tester of the proxy, a model. A value of 1.25 was committed as 1.00, with no error. 3599dc4 does the same, so it is a hole in [that fix](plan-of-another-session.md).

**Cause.** A statement counted as compiling only once the type's name had several meanings. A backend that had compiled the function before then suited every path. The same mistake gave a new session the old type after `ALTER COLUMN TYPE`, or in spite of a temporary table of that name.

**Fix.** A backend notes what each name in a variable's type meant when it may first have looked it up: the relations and types so named, and their columns. Once that differs, it starts no other session's transaction. A transaction that begins with DDL or a session's advisory lock, as migrations do, seeks a backend on which no other session has compiled such a function.

**Cost.** Such a change costs one login for each backend that had run the function, and such a transaction may cost one. A transaction that cannot move gets 40001 once, if the name gains its second meaning meanwhile, or if it makes or retypes that table itself after other work. The agent's pass over the catalog covers every column.

[A transaction that was under way, or a pinned session,](old-type-in-a-tied-session.md) kept the old type even so.

**Test.** The scripts "function's type, and ..." of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
