"""currval() gives the value that the session drew last (W1, S8).

Steps: a domain's check calls nextval. A session draws a value, and then prepares a statement with a composite literal that holds that domain.
Expected: the server checks the literal as it parses it, and currval gives that second value, as directly.
Before: it gives the first.
Cause: the proxy looks for draws only where a statement runs, not where it is parsed.
"""

import time

from lib import ask, case


def steps(db):
    db.setup("CREATE SEQUENCE s", "CREATE DOMAIN counted AS int CHECK (nextval('s') > 0)", "CREATE TYPE pair AS (n counted)")
    time.sleep(0.5)
    session = db.connect()
    ask(session, "SELECT nextval('s')")
    session.pgconn.prepare(b"p", b"SELECT '(1)'::pair")
    drawn = db.once("SELECT nextval('s')") - 1
    answer = ask(session, "SELECT currval('s')")
    assert answer == drawn, f"currval gave {answer}, and the session last drew {drawn}"


case(steps, direct=True)
