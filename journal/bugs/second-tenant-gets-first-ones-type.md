# A function compiled before a second tenant existed keeps the first one's types

Status: open
Cases: `second_tenant_gets_first_ones_type`

**Found by** the second tester of the proxy, a model. A value of 1.25 was committed as 1.00, with no error. 3599dc4 does the same, so it is a hole in [that fix](plan-of-another-session.md).

**Cause.** A statement counts as compiling only once the type's name has several meanings. A backend that compiled the function before then suits every path.

**Not tried.** A backend that has run a user's function could be replaced when the catalog gains a namesake. A run of new tenants would then cost many logins.

**Test.** The case is an expected failure in `test/known`.
