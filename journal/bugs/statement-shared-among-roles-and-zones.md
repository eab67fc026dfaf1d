# Roles and time zones shared a prepared statement

Status: fixed
Cases: `revoked_schema_open_by_shared_statement`, `shared_plan_keeps_anothers_abbreviation`

**Found by** a tester, which is a model. A role went on reading and updating after `REVOKE USAGE`. On PostgreSQL 18, a view's `AT TIME ZONE 'IST'` was 3.5 hours off.

**Cause.** A statement's name on the backends left out the role and the zone wherever a list of forms did not object. But the server checks `USAGE` only as it parses, and after a change it parses again for whichever role comes first. And it folds an abbreviation by the session's zone, in a view that the list never saw.

**Fix.** The list is deleted. A statement is shared only among sessions with the same role, search path and settings for parsing. A backend's copy also serves only the role that last ran or described it, which covers `SET LOCAL ROLE` and a `SET ROLE` after the Parse.
A function's plans count as holding the zone if its text, or any view, default or the like that it reaches, has a constant of time or an immutable call on constants.

**Wrong guess.** At first any code with a query counted. `TestSessionsShareThePlansOfOrdinaryCode` showed an audit trigger being planned again for each zone.

**Cost.** A backend has a copy of a statement for each role and zone that uses it, within `backend_statements`. Where each transaction takes its role, a change of role costs a Parse. Functions that reach such a constant are planned again whenever a backend goes to another zone. The counts of `test/cost` are the same.

**Test.** The cases, in `test/known/fixed`. The first also has the form with `SET LOCAL ROLE`.
