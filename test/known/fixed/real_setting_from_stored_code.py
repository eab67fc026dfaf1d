"""A real setting that a function has made keeps all of its digits.

Steps: a function sets a threshold to 0.50000001. The session then compares two words whose similarity is 0.5, on several backends.
Expected: they never match, as directly.
Before: they match on the other backends.
Cause: the server shows 0.5, and a constant in stored code is taken to be as short as it looks (session/reals.go).
"""

from lib import case, refused


def steps(db):
    db.setup("CREATE EXTENSION pg_trgm",
             "CREATE FUNCTION tune() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET pg_trgm.similarity_threshold = 0.50000001; END $$")
    session = db.connect()
    session.execute("SELECT tune()")
    got = db.everywhere(session, "SELECT 'abc' % 'abcd'")
    assert all(answer is False or refused(answer) for answer in got), f"in place of False it got {got}"


case(steps, direct=True)
