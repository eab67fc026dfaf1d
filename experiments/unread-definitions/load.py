"""Nine sessions call a function while it is changed ten times a second. Shows the changes, the answers and the pinned sessions."""

from lib import *
import collections, time
G = "CREATE OR REPLACE FUNCTION g() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN {}; END$$"
def steps(db):
    db.setup(G.format(1), "CREATE TABLE t (n int)")
    m, out = db.server(), []
    for name, ddl in ("replace", lambda i: G.format(i)), ("grant", lambda i: ("GRANT ALL ON FUNCTION g TO PUBLIC", "REVOKE ALL ON FUNCTION g FROM PUBLIC")[i % 2]), ("notrigger", lambda i: G.format(i)):
        if name == "notrigger":
            m.execute("ALTER ROLE ALL SET holdfast.event_trigger = off")
            within(10, lambda: not value(m, "SELECT count(*) FROM pg_event_trigger"))
        end, n = time.time() + 4, collections.Counter()
        def work(k, s):
            while time.time() < end:
                for sql in (["SELECT g()"], ["INSERT INTO t VALUES (g())"], ["BEGIN", "INSERT INTO t VALUES (g())", "COMMIT"])[k % 3]:
                    a = ask(s, sql)
                    n[str(a)[:90] if failed(a) else "ok"] += 1
        ss = [db.connect() for _ in range(9)]
        jobs = [background(work, k, s) for k, s in enumerate(ss)]
        i = 0
        while time.time() < end:
            m.execute(ddl(i)); i += 1; time.sleep(.1)
        [j.result() for j in jobs]
        try: pins = len(db.connect(dbname="holdfast").execute("SHOW PINNED").fetchall())
        except Exception as e: pins = str(e)[:60]
        out.append((name, i, dict(n), pins))
    assert False, out  # the runner prints it
case(steps)
