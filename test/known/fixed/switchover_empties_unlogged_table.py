"""Planned work never empties an unlogged table in silence (switchover.md, Unlogged tables).

Versions: 15 and 18
Steps: ask for a switchover while a block that writes such a table is open, and commit it. Ask again while a direct connection has locked a table
in a second database, and then with too large a table, without and with --empty-unlogged. Send SIGTERM beside such a table, one that cannot be rewritten and a small one.
Do that again, with something in the way of the files that the stop keeps.
Expected: the first keeps the row. The next two are refused and change nothing, and the fourth succeeds. The first stop keeps all three tables.
The second keeps the small one, names the one that cannot be rewritten and exits with 1.
Before: each switchover succeeded, and the row was gone.
"""

import shutil

from lib import Hosts, background, case, value, wait_for

STATE = """SELECT (SELECT count(*) FROM "Cache") || relpersistence::text FROM pg_class WHERE relname = 'Cache'"""
LARGE = "CREATE UNLOGGED TABLE large WITH (fillfactor = 10) AS SELECT repeat('x', 500) FROM generate_series(1, 33000)"  # a page a row
UNFIT = """CREATE UNLOGGED TABLE unfit AS SELECT 0 AS n; CREATE FUNCTION f(n int) RETURNS int IMMUTABLE RETURN n + 1;
CREATE INDEX ON unfit (f(n)); CREATE OR REPLACE FUNCTION f(n int) RETURNS int IMMUTABLE RETURN 1 / n"""


def steps(db):
    def ready():
        wait_for(db.could_switch_over, "the standbys are not ready")
        return db.primary()

    def stop(node):
        hosts.agents[node].terminate()
        return hosts.agents[node].wait(), (db.root / f"{node}.log").read_text()

    def refused(*words):
        primary, result = ready(), db.holdfast("switchover", "--timeout", "2s")
        assert result.returncode != 0 and all(word in result.stderr for word in words), f"{words[0]} did not stop it: {result}"
        assert db.primary() == primary, "the primary has changed"
        assert (state := db.once(STATE)) == "1u", f"after a refusal the table is {state}"

    db.setup('CREATE UNLOGGED TABLE "Cache" (n serial PRIMARY KEY)', "CREATE DATABASE other")
    db.setup("CREATE UNLOGGED TABLE locked AS SELECT 1", dbname="other")
    ready()
    writer = db.connect()
    writer.execute('BEGIN; INSERT INTO "Cache" DEFAULT VALUES')
    switchover = background(db.holdfast, "switchover")
    wait_for(lambda: any("beginning a switchover" in log.read_text(errors="replace") for log in db.root.rglob("*.log")), "the switchover did not begin")
    writer.execute("COMMIT")
    assert switchover.result().returncode == 0, switchover.result().stderr
    assert value(writer, STATE) == "1u", "the row is gone"

    with db.server(dbname="other") as locker:
        locker.execute("BEGIN; TABLE locked")
        refused("locked", "--empty-unlogged")
    db.setup(LARGE)
    refused("large", "--empty-unlogged")
    result = db.holdfast("switchover", "--empty-unlogged")
    assert result.returncode == 0, result.stderr

    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    primary = ready()
    db.server().execute(f'DROP TABLE large; {LARGE}; INSERT INTO "Cache" VALUES (7)')
    db.server().execute(UNFIT)
    code, log = stop(primary)
    assert code == 0, f"the agent has ended with {code}: {log[-500:]}"
    hosts.power_on(primary)
    primary = ready()
    wait_for(lambda: value(db.server(), STATE) == "1u", "the small table was not kept")
    assert (rows := value(db.server(), "SELECT array[(SELECT count(*) FROM large), (SELECT count(*) FROM unfit)]")) == [33000, 1], f"the others have {rows} rows"

    db.server().execute("DROP TABLE large")
    note = db.dir / primary / "data/pgsql_tmp.holdfast.unlogged"
    (note / "obstacle").mkdir(parents=True)
    code, log = stop(primary)
    assert code == 1 and "public.unfit in the database app" in log.rpartition("this stop loses data")[2], f"the agent has ended with {code}: {log[-500:]}"
    shutil.rmtree(note)
    hosts.power_on(primary)
    ready()
    wait_for(lambda: value(db.server(), STATE) == "1u", "the small table was not kept beside a loss")


case(steps)
