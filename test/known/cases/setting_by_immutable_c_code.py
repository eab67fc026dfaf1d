"""A session keeps a setting that C code behind an operator has made, or gets an error, however that code is labelled.

Steps: an operator's function is of an unknown library, is labelled immutable, and changes a threshold. The session uses it, and changes backends.
Expected: the new value, as directly.
Today: the old one.
Cause: such code is trusted to change nothing (docs/effects.md, Limits).
"""

import shutil

from lib import ask, case, refused


def steps(db):
    library = shutil.copy(db.once("SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'") + "/pg_trgm.so", db.shared / "mine.so")
    db.setup(f"CREATE FUNCTION tune(real) RETURNS real IMMUTABLE LANGUAGE c AS '{library}', 'set_limit'",
             "CREATE OPERATOR ### (rightarg = real, function = tune)")
    session = db.connect()
    session.execute("SET pg_trgm.similarity_threshold = 0.25")
    if not refused(ask(session, "SELECT ### 0.75::real")):
        got = db.everywhere(session, "SHOW pg_trgm.similarity_threshold")
        assert all(answer == "0.75" or refused(answer) for answer in got), f"in place of 0.75 it got {got}"


case(steps, direct=True, replicas=0)
