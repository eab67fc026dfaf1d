# For 0.1 s after some DDL on a direct connection, a statement goes by the old definition

Status: open
Cases: `direct_retype_rounds_by_old_type`

**Found by** the developers, by reading, and since reproduced for a column's type. A `%TYPE` variable of `numeric(20, 1)` held 1 and not 1.1, in a session that had never called the function.

**Cause.** The backend had [compiled the function for another session](old-type-in-a-tied-session.md). A proxy replaces such a backend when it hears of the change, which for a direct connection is at the agent's next poll.
[The check behind a request](../direct-changes.md) comes after the function has run. It also [misses an operator class, and a domain's default in a large catalog](schema-changes-that-escape.md).

**Not tried.** To close the gap takes a look at the catalog ahead of every such call, or an event trigger in the user's database.

**Test.** An expected failure in `test/known`, for the column's type. The other two forms have not been reproduced.
