"""A statement that is prepared after a reload reads its constants by the reloaded DateStyle and TimeZone (J1, H1).

Steps: two sessions are open while the server's DateStyle is changed from MDY to DMY, and its TimeZone to Asia/Tokyo. Two seconds later a third
logs in. Each prepares and runs an INSERT with the constants '01/02/2020' and '2020-01-01'. The first was idle until then. The second has gone
on working and been told the new values, has set both for itself, and has been reset by DISCARD ALL, as by a pool.
With CONTROL=1 all three log in 11 s after the reload.
Expected: all store 1 February and Tokyo's midnight, as directly, and the reset and the login report the new values.
Before: all store 2 January and the old zone's midnight at every run of the statement, with no error. DISCARD ALL reports the values from before
the reload, so that form comes back at each reset, for the life of the session. A login reports them for up to 10 s.
Cause: internal/proxy/relay/statements.go, newStatement, takes Parsed from what the client was last told, and reviseLater corrects that only after
the session's own SET. The backend then reports the new values, so prepared/context.go, AsRunNow and Changed, take the session to have changed them
since, and have the text parsed again under the old. reset/reset.go, Answer.Settings, restores what the session was told at its login, and
login/greeting.go keeps a greeting through a reload.
"""

import os
import time

from lib import case, need, value, within

INSERT = "INSERT INTO invoices VALUES (%s, '01/02/2020', '2020-01-01')"
STORED = "SELECT DISTINCT who, to_char(due, 'DD Mon'), to_char(issued AT TIME ZONE 'UTC', 'HH24:MI') FROM invoices ORDER BY 1"


def steps(db):
    idle, pooled, early = db.connect(), db.connect(), db.connect()
    need(value(idle, "SHOW datestyle") == "ISO, MDY", "run it in a locale whose DateStyle is MDY")
    db.setup("CREATE TABLE invoices (who text, due date, issued timestamptz)")
    early.prepare_threshold = 0
    early.execute(INSERT, ["gone"])  # a backend has a copy from before the reload
    early.prepare_threshold = None
    for sql in "DELETE FROM invoices", "SET timezone = 'Europe/Berlin'", "SET datestyle = 'ISO, YMD'":
        early.execute(sql)
    servers = [db.server(node) for node in db.nodes]
    db.setup("ALTER SYSTEM SET datestyle = 'ISO, DMY'", "ALTER SYSTEM SET timezone = 'Asia/Tokyo'", "SELECT pg_reload_conf()")
    need(within(30, lambda: all(value(server, "SHOW timezone") == "Asia/Tokyo" for server in servers)), "a server did not reload")
    time.sleep(2)
    if os.environ.get("CONTROL"):
        time.sleep(9)
        idle, pooled = db.connect(), db.connect()
    new = db.connect()
    for sql in "SELECT 1", "SET timezone = 'Europe/Berlin'", "SET datestyle = 'ISO, YMD'", "DISCARD ALL":
        pooled.execute(sql)
    early.execute("RESET ALL")
    told = {session.info.parameter_status(name) for name in ("DateStyle", "TimeZone") for session in (pooled, new, early)}
    for who, session in ("idle", idle), ("pooled", pooled), ("new", new):
        session.prepare_threshold = 0
        for _ in range(3):
            session.execute(INSERT, [who])
    stored = db.connect().execute(STORED).fetchall()
    assert stored == [(who, "01 Feb", "15:00") for who in ("idle", "new", "pooled")], f"they stored {stored}"
    assert told == {"ISO, DMY", "Asia/Tokyo"}, f"the reset and the login reported {sorted(told)}"


case(steps, direct=True)
