# A new statement gave the OID of a dropped role

Status: fixed
Cases: `regrole_of_dropped_role`

**Found by** the developers' reading. After a role was dropped and made again, a new session's `'clerk'::regrole` was the old OID.

**Cause.** The statement was another session's copy, and the catalog that proxies follow had no roles.

**Fix.** A statement that mentions `regrole` or `aclitem` is not shared. A constant can also get that type from a column or an argument. So any change of the roles' names now counts as one of the catalog, after about 100 ms, and a later statement takes no older copy.

**Cost.** Statements are parsed once more after a role is made, renamed or dropped.

**Test.** The script "role in a prepared statement" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
