"""An ODBC connection that has opened has the settings of its data source, never some of them (B7's "never silently partial", J1).

Steps: a data source has `ConnSettings = SET ROLE clerk`, and a policy shows a clerk only the first of two orders. The application connects
while open transactions have every backend. One backend comes free for a moment, and all do 11 s later. There is no fault.
Expected: the connection fails, or it runs as clerk and sees one order, as directly.
Before the fix: it opens with no error, runs as the login's own role, and sees both. The same goes for a time zone or any other setting there.
Cause: psqlODBC sends each such SET as a request of its own, and goes on if it fails, since a server fails only a SET that is wrong.
The proxy gives it 53300, and then serves the session's next requests as if nothing were missing.
internal/proxy/relay/assign.go and poolreset.go spare only custom settings and the search path. Any other SET queues and is refused like work.
"""

import json
import os
import subprocess
import sys
import time

from lib import ask, background, case, need, need_program, within

PROGRAM = """
import json, sys, pyodbc
login = json.loads(sys.argv[1])
try:
    connection = pyodbc.connect(driver="PostgreSQL Unicode", server=login["host"], port=login["port"], database=login["dbname"],
                                uid=login["user"], pwd=login["password"], autocommit=True, ConnSettings="SET ROLE clerk")
    print(*connection.execute("SELECT current_user::text, count(*) FROM orders").fetchone())
except pyodbc.Error:
    print("error")
"""
BACKENDS = 12


def steps(db):
    need_program([sys.executable, "-c", "import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()"],
                 "pyodbc and psqlODBC (Debian: python3-pyodbc odbc-postgresql)")
    db.setup("CREATE ROLE clerk", "CREATE TABLE orders AS SELECT generate_series(1, 2) AS id", "GRANT SELECT ON orders TO clerk",
             "ALTER TABLE orders ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON orders USING (id = 1)")
    sessions, holds = [db.connect() for _ in range(BACKENDS + 4)], []

    def hold():
        n = len(holds)  # the pool keeps its last backend from a common shape
        holds.append(background(ask, sessions[n], "BEGIN; SELECT pg_current_xact_id(), 1" + " + 1" * n))
        return within(5, holds[n].done)

    if not os.environ.get("CONTROL"):
        while len(holds) <= BACKENDS and hold():
            pass
        sessions[len(holds) - 1].cancel()
    with subprocess.Popen([sys.executable, "-c", PROGRAM, json.dumps(db.login())], text=True, stdout=subprocess.PIPE) as application:
        if holds:
            time.sleep(2)
            background(hold)
            time.sleep(0.5)
            ask(sessions[0], "ROLLBACK")
            time.sleep(11)
            for ended in [background(ask, session, "ROLLBACK") for session in sessions]:
                ended.result()
        saw = application.communicate(timeout=30)[0].strip()
    need(saw, "the application did not run")
    assert saw in ("clerk 1", "error"), f"the connection opened, and its role and count of orders were {saw}"


case(steps, direct=True, backends=BACKENDS)
