"""Planned work never empties an unlogged table in silence (switchover.md, Unlogged tables).

Versions: 15 and 18
Steps: ask for a switchover beside such a table that is empty and has a sequence, and then while a block that writes it is open, and commit that. Ask again while a direct connection
has locked a table in a second database and a WAL sender's client never answers, and then with too large a table, without and with --empty-unlogged.
Send SIGTERM beside a table of 270 MB, one that cannot be rewritten and a small one. Do that again, with something in the way of the files that the stop keeps.
Expected: the first needs no shutdown. The next two keep the row as it is. The fourth is refused and changes nothing, and the fifth succeeds.
The first stop keeps all three tables. The second says that it loses them, and exits with 1.
Before: each switchover succeeded, and the row was gone.
"""

import shutil
from pathlib import Path

from lib import Hosts, Wire, background, case, query, value, wait_for

STATE = """SELECT (SELECT count(*) FROM "Cache") || relpersistence::text FROM pg_class WHERE relname = 'Cache'"""
ROW = 'SELECT (xmin, ctid, n, pg_relation_filenode(tableoid))::text FROM "Cache"'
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

    def switch_over():
        result = db.holdfast("switchover")
        assert result.returncode == 0, result.stderr

    def logged(words):
        return sum(log.read_text(errors="replace").count(words) for log in db.root.rglob("*.log"))

    db.setup('CREATE UNLOGGED TABLE "Cache" (n serial PRIMARY KEY)', "CREATE DATABASE other")
    ready()
    switch_over()
    assert not logged("shutting the server down"), "a switchover with no unlogged rows has waited for a shutdown"
    ready()
    writer = db.connect()
    writer.execute('BEGIN; INSERT INTO "Cache" DEFAULT VALUES')
    switchover = background(db.holdfast, "switchover")
    wait_for(lambda: logged("beginning a switchover") > 1, "the switchover did not begin")
    writer.execute("COMMIT")
    assert switchover.result().returncode == 0, switchover.result().stderr
    assert value(writer, STATE) == "1u", "the row is gone"

    db.setup("CREATE UNLOGGED TABLE locked AS SELECT 1", dbname="other")
    row, primary = value(writer, ROW), ready()
    db.server(dbname="other").execute("BEGIN; TABLE locked")
    reader = Wire(db.server(replication="true"))
    reader.send(query(f"START_REPLICATION {value(db.server(), 'SELECT pg_current_wal_flush_lsn()')}"))  # a shutdown would wait for its answer
    switch_over()
    assert (value(writer, ROW), db.once("SELECT count(*) FROM locked", dbname="other")) == (row, 1), "a row has changed or gone"

    db.setup("CREATE UNLOGGED TABLE large ()")
    file = Path(db.nodes[ready()]["data_dir"], value(db.server(), "SELECT pg_relation_filepath('large')"))
    for part in "", ".1":  # with pages that are new
        with open(f"{file}{part}", "w") as pages:
            pages.truncate(1 << 30)
        shutil.chown(f"{file}{part}", file.owner())
    refused("2048", "--empty-unlogged")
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
    assert code == 1 and "this stop loses data: the files of the unlogged tables" in log, f"the agent has ended with {code}: {log[-500:]}"
    shutil.rmtree(note)
    hosts.power_on(primary)
    ready()


case(steps)
