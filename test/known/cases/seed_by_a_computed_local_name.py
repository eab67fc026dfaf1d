"""A seed holds for its session, though it is set locally and by a computed name.

Steps: a session takes local settings from JSON, of which one is seed. It changes backends, and draws.
Expected: the seed's first value, as directly.
Today: another.
Cause: such a name is trusted not to be seed (docs/effects.md, Limits).
"""

from lib import ask, begin_write, case, refused, value


def steps(db):
    server, session = db.server(), db.connect()
    server.execute("SELECT setseed(0.5)")
    if not refused(ask(session, """SELECT set_config(key, value, true) FROM json_each_text('{"seed": "0.5"}')""")):
        for _ in range(3):  # they take the idle backends
            begin_write(db.connect())
        got, want = ask(session, "SELECT random()"), value(server, "SELECT random()")
        assert got == want or refused(got), f"in place of {want} it got {got}"


case(steps, direct=True, replicas=0)
