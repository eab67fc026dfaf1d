"""A session keeps all the digits of a real setting whose value is computed for a function that sets it, or gets an error.

Steps: a function passes its argument to set_limit. Another function, or the statement, computes 0.5000001 for it from a spelt 0.5.
The session then compares two words whose similarity is 0.5, on several backends.
Expected: they never match, as directly.
Before: they match on the other backends.
Cause: the server shows 0.5, and Numerals.Exact (internal/proxy/session/reals.go) took the statement's 0.5 for the argument.
"""

from lib import ask, case, refused


def steps(db):
    db.setup("CREATE EXTENSION pg_trgm",
             "CREATE FUNCTION tune(x real) RETURNS real LANGUAGE plpgsql AS $$ BEGIN RETURN set_limit(x); END $$",
             "CREATE FUNCTION tune_above(x real) RETURNS real LANGUAGE plpgsql AS $$ BEGIN RETURN tune((x + 0.0000001)::real); END $$")
    for call in "tune_above(0.5)", "tune((0.5 + 0.0000001)::real)":
        session = db.connect()
        if not refused(ask(session, f"SELECT {call}")):
            got = db.everywhere(session, "SELECT 'abc' % 'abcd'")
            assert all(answer is False or refused(answer) for answer in got), f"after {call} it got {got}"


case(steps, direct=True)
