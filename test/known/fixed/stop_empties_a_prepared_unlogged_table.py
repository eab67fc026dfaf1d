"""An orderly stop keeps every unlogged table, as a plain server's does (switchover.md, Unlogged tables).

Versions: 15 and 18
Steps: prepared transactions have locked such tables and a sequence, one table with every kind of index and one in a tablespace.
Another cannot be rewritten. Stop and start a cluster of one twice, and then crash it. Do the same with three nodes, the standbys stopped first and a commit waiting for them,
and twice stop only the primary.
Expected: each stop exits with 0 and keeps all rows, the indexes find them, and the prepared rows can be committed. The crash brings no older rows back.
Before: the tables were emptied, since SET LOGGED cannot get its lock, and every start is a standby's.
"""

import shutil

from lib import Cluster, Hosts, ask, background, case, failed, value, wait_for

FILL = "INSERT INTO cache (place, tags, body) SELECT point(n % 97, n % 89), array[n % 7], repeat(md5(n::text), n % 5) FROM generate_series(1, 5000) n"
SCHEMA = f"""
CREATE UNLOGGED TABLE cache (id serial PRIMARY KEY, place point, tags int[], body text);
CREATE INDEX places ON cache USING gist (place); CREATE INDEX ON cache USING gin (tags); CREATE INDEX ON cache USING hash (body);
{FILL};
CREATE UNLOGGED TABLE refers AS SELECT 1 AS id; ALTER TABLE refers ADD FOREIGN KEY (id) REFERENCES cache;
CREATE UNLOGGED TABLE apart TABLESPACE space AS SELECT string_agg(md5(n::text), '') AS toasted FROM generate_series(1, 900) n;
CREATE UNLOGGED TABLE free AS SELECT 1 AS n;
CREATE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
CREATE UNLOGGED TABLE stuck AS SELECT 1 AS n; CREATE INDEX ON stuck (f(n));
CREATE OR REPLACE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n / 0; END';
CREATE EXTENSION pageinspect
"""
STATE = """SELECT array[(SELECT count(*) FROM cache), (SELECT count(*) FROM cache WHERE place <@ box '0,0,99,99'), (SELECT count(*) FROM cache WHERE tags @> '{3}'),
  (SELECT count(*) FROM cache WHERE body = ''), (SELECT last_value FROM cache_id_seq), (SELECT count(*) FROM refers), (SELECT length(toasted) FROM apart),
  (SELECT count(*) FROM free), (SELECT count(*) FROM stuck), (SELECT count(*) FROM pg_class WHERE relpersistence = 'u')]"""
# Recovery sets the counter of such an index's positions back to 0/3E8.
AHEAD = """SELECT count(*) FROM generate_series(0, pg_relation_size('places') / 8192 - 1) n, gist_page_opaque_info(get_raw_page('places', n::int))
WHERE greatest(lsn, nsn) >= '0/3E8'"""


def steps(db):
    def state():
        session = db.server()
        session.execute("SET enable_seqscan = off")
        return value(session, STATE)

    def start(after):
        hosts.power_on(*db.nodes)
        wait_for(lambda: (now := db.status()).get("serving") and now["epoch"] > after, "no primary serves")

    def stop(*nodes):
        for node in nodes:
            hosts.agents[node].terminate()
        assert not any(hosts.agents[node].wait() for node in nodes), f"an agent of {nodes} has failed"

    def restart():
        expected, before = state(), db.status()
        standbys, writer = db.standbys(), db.server()
        stop(*standbys)
        if standbys:
            answer = background(ask, writer, "CREATE TABLE unconfirmed ()")
            wait_for(lambda: db.processes(before["primary"], "wait_event = 'SyncRep' AND query ~ 'unconfirmed'"), "the commit does not wait")
        stop(before["primary"])
        assert not standbys or failed(answer.result()), "a commit that no standby has was acknowledged"
        start(before["epoch"])
        assert (now := state()) == expected, f"the stop has made {now} of {expected}"

    def hand_over():
        wait_for(db.could_switch_over, "the standbys are not ready")
        db.server().execute("UPDATE cache SET tags = '{3}' WHERE id = (SELECT min(id) FROM cache WHERE tags <> '{3}')")
        expected, before = state(), db.status()
        stop(before["primary"])
        wait_for(lambda: (now := db.status()).get("serving") and now["epoch"] > before["epoch"], "no primary serves")
        assert (now := state()) == expected, f"the handover has made {now} of {expected}"
        hosts.power_on(before["primary"])
        wait_for(db.healthy, "the old primary does not follow")

    if len(db.nodes) == 1:
        (space := db.root / "space").mkdir(mode=0o700)
        shutil.chown(space, (db.dir / "db1/data").owner())
        db.setup(f"CREATE TABLESPACE space LOCATION '{space}'", SCHEMA)
    else:  # nodes on one host can have none
        db.setup(SCHEMA.replace("TABLESPACE space", ""))
    db.server().execute("BEGIN; INSERT INTO cache DEFAULT VALUES; PREPARE TRANSACTION 'writes'")
    db.server().execute("BEGIN; UPDATE apart SET toasted = 'new'; PREPARE TRANSACTION 'changes'")
    expected, before = state(), db.status()
    db.stop()
    hosts = Hosts(db)
    start(before["epoch"])
    assert (now := state()) == expected, f"the end of holdfast up has made {now} of {expected}"
    assert value(db.server(), AHEAD) == 0, "the GiST index has pages from the future"
    db.server().execute(FILL)
    restart()
    if len(db.nodes) > 1:
        for _ in range(2):
            hand_over()
    db.server().execute("COMMIT PREPARED 'writes'")
    db.server().execute("ROLLBACK PREPARED 'changes'")
    assert (now := state())[:2] == [10001, 10000] and now[6] == expected[6], f"the prepared transactions have left {now}"
    assert not list(db.dir.glob("*/data/**/pgsql_tmp.holdfast.unlogged")), "links to the tables are left"

    before = db.status()
    hosts.power_off(*db.nodes)
    start(before["epoch"])
    assert value(db.server(), "SELECT count(*) FROM cache") == 0, "a crash has left rows"


def both(db):
    steps(db)
    db.cleanup.close()
    with Cluster(settings=SETTINGS) as three:
        steps(three)


SETTINGS = {"max_prepared_transactions": "2"}
case(both, replicas=0, settings=SETTINGS)
