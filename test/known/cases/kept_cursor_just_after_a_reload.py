"""A held cursor follows a reloaded bytea_output as soon as the server's sessions do.

Steps: a session holds a cursor. A direct connection reloads bytea_output and waits to see that. 20 ms later the session fetches.
Expected: the new form, as directly.
Today: the old one, for about 0.1 s.
Cause: the proxy answers from its copy, and hears of a reload at the agent's next poll.
"""

import time

from lib import Wire, ask, case, query


def steps(db):
    server = db.server()
    for form, want in [("escape", "ab"), ("hex", "\\x6162")] * 5:
        session = Wire(db.connect())
        session.ask(query("DECLARE c CURSOR WITH HOLD FOR SELECT 'ab'::bytea"))
        server.execute(f"ALTER SYSTEM SET bytea_output = {form}")
        server.execute("SELECT pg_reload_conf()")
        while ask(server, "SHOW bytea_output") != form:
            time.sleep(0.001)
        time.sleep(0.02)
        got = session.ask(query("FETCH c"))
        assert got == want, f"in place of {want} it got {got}"
        time.sleep(0.5)


case(steps, direct=True)
