"""A real setting that a function has made keeps all of its digits.

Steps: a function sets a threshold to the 0.50000001 of a row. The session then compares two words whose similarity is 0.5, on several backends.
Expected: they never match, as directly.
Before: they match on the other backends.
Cause: the server shows 0.5, and a value that stored code derives is taken to be as short as it looks (session/reals.go).
"""

from lib import case, refused


def steps(db):
    db.setup("CREATE EXTENSION pg_trgm", "CREATE TABLE tuning AS SELECT '0.50000001' AS v",
             "CREATE FUNCTION tune() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('pg_trgm.similarity_threshold', v, false) FROM tuning; END $$")
    session = db.connect()
    session.execute("SELECT tune()")
    got = db.everywhere(session, "SELECT 'abc' % 'abcd'")
    assert all(answer is False or refused(answer) for answer in got), f"in place of False it got {got}"


case(steps, direct=True)
