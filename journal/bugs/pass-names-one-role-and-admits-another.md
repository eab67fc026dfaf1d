# A secret was judged for one name, and a certificate issued for another

Status: fixed
Cases: `credential_and_own_token_become_any_member`

**Found by** a tester (a model). The proxies' credential and a token for `intern` logged in as the superuser `dba`.

**Cause.** A lookup by OID finds a role under any name, and the pass sealed the caller's name beside that OID.

**Fix.** The pass has the role's present name. A name that the server would cut is sealed as none. The cost: a session by certificate whose role is renamed, and whose pass has also lapsed, can open no more backends.

**Test.** Those cases, in `test/known/fixed`.
