"""With count.patch: what the log proves of each reading that finds a function changed. Shows the counts for each way to change it."""

from lib import *
import collections, glob, re, time
G = "CREATE OR REPLACE FUNCTION g() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN {}; END$$"
WAYS = {"one": [G], "undone": [G, G.format(1)], "deployed": [G, "REVOKE ALL ON FUNCTION g FROM PUBLIC", "GRANT ALL ON FUNCTION g TO PUBLIC"]}
def steps(db):
    db.setup(G.format(1), "CREATE TABLE t (n int)")
    m, s, out = db.server(), db.connect(), []
    m.execute("ALTER ROLE ALL SET holdfast.event_trigger = off")
    within(10, lambda: not value(m, "SELECT count(*) FROM pg_event_trigger"))
    logs = glob.glob(value(m, "SHOW data_directory") + "/../../**/*.log", recursive=True)
    def counts(): return collections.Counter(w for f in logs for w in re.findall(r"COUNTED (\w+)", open(f, errors="replace").read()))
    for busy in False, True:
        for way, script in WAYS.items():
            before = counts()
            for i in range(8):
                if busy:  # 20 MB of log between deployments
                    m.execute("SELECT pg_logical_emit_message(true, 'x', repeat('x', 20 << 20))")
                for sql in script:
                    m.execute(sql.replace("{}", str(i + 2)))
                ask(s, "SELECT g()"), time.sleep(.4)
            out.append((way, busy, dict(counts() - before)))
    assert False, out  # the runner prints it
case(steps)
