"""Planned work keeps what is in unlogged tables and sequences, as an orderly stop of a plain server does (switchover.md, Unlogged tables).

Versions: 15 and 18
Steps: fill such tables with every kind of foreign key, partition and sequence, in two databases. Under a load on one of them, switch over,
and send SIGTERM to the primary's agent. Do that again beside a transaction that never ends, and with no standby, and stop all agents at once.
Expected: each time the rows, the sequences and the catalog are as before, the load has had no error, and a publication of all tables has none of it.
Before: a switchover was refused, and SIGTERM emptied the tables.
"""

import subprocess
import threading

from lib import HOLDFAST, Hosts, ask, background, case, failed, kill_family, wait_for

SCHEMA = """
CREATE UNLOGGED TABLE "Cache; %s" (id serial PRIMARY KEY, parent int REFERENCES "Cache; %s", place point, body text);
CREATE INDEX ON "Cache; %s" USING gist (place);
INSERT INTO "Cache; %s" (place, body) SELECT point(n, n), string_agg(md5(n || '.' || i), '') FROM generate_series(1, 9) n, generate_series(1, 300) i GROUP BY n;
CREATE UNLOGGED TABLE empty (id int PRIMARY KEY);
CREATE UNLOGGED TABLE hen (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, egg int, nothing int REFERENCES empty);
CREATE UNLOGGED TABLE egg (id serial PRIMARY KEY, hen int REFERENCES hen);
ALTER TABLE hen ADD FOREIGN KEY (egg) REFERENCES egg DEFERRABLE;
ALTER SEQUENCE egg_id_seq SET LOGGED;
INSERT INTO hen DEFAULT VALUES; INSERT INTO egg (hen) VALUES (1); UPDATE hen SET egg = 1;
CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id);
CREATE UNLOGGED TABLE part1 PARTITION OF parts FOR VALUES IN (1);
CREATE TABLE part2 PARTITION OF parts FOR VALUES IN (2);
CREATE UNLOGGED TABLE uses (part int REFERENCES parts);
CREATE UNLOGGED TABLE heir () INHERITS (uses);
INSERT INTO parts VALUES (1), (2); INSERT INTO uses VALUES (1); INSERT INTO heir VALUES (2);
CREATE UNLOGGED TABLE staging (id serial);
CREATE TABLE orders (LIKE staging INCLUDING ALL);
INSERT INTO orders DEFAULT VALUES;
CREATE UNLOGGED SEQUENCE tickets; SELECT setval('tickets', 500, false);
CREATE UNLOGGED SEQUENCE unused START 7
"""
STATE = """SELECT concat_ws(' ', (SELECT md5(string_agg(c::text, '' ORDER BY id)) FROM "Cache; %s" c WHERE place <@ box '0,0,9,9'),
  array(SELECT t FROM hen t), array(SELECT t FROM egg t), array(SELECT id FROM parts ORDER BY 1), array(SELECT part FROM uses ORDER BY 1),
  array(SELECT (last_value, is_called) FROM tickets UNION ALL SELECT (last_value, is_called) FROM unused
    UNION ALL SELECT (last_value, is_called) FROM staging_id_seq UNION ALL SELECT (last_value, is_called) FROM hen_id_seq),
  array(SELECT (oid, relname, relpersistence) FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1),
  array(SELECT (oid, pg_get_constraintdef(oid)) FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1),
  array(SELECT roname FROM pg_replication_origin WHERE roname ~ 'unlogged'))"""
DATABASES = "app", "other"


def steps(db):
    def state():
        return [db.once(STATE, dbname=name) for name in DATABASES]

    def serves(after):
        wait_for(lambda: (now := db.status()).get("serving") and now["epoch"] > after, "no primary serves")

    def stop(*nodes):
        for node in nodes:
            hosts.agents[node].terminate()
        codes = [hosts.agents[node].wait() for node in nodes]
        assert not any(codes), f"the agents of {nodes} have ended with {codes}"

    def restart_primary():
        wait_for(db.could_switch_over, "the standbys are not ready")
        before = db.status()
        stop(before["primary"])
        serves(before["epoch"])
        hosts.power_on(before["primary"])

    def switch_over():
        wait_for(db.could_switch_over, "the standbys are not ready")
        result = db.holdfast("switchover")
        assert result.returncode == 0, result.stderr

    def count(session):
        counted = 0
        while not done.wait(0.005):
            answers = [ask(session, "UPDATE counter SET n = n + 1 RETURNING n"), ask(session, "SELECT n FROM counter")]
            counted += 1
            assert answers == [counted] * 2, f"the count is {counted}, and the load gets {answers}"

    def is_kept(what):
        assert (now := state()) == expected, f"after {what}, these differ: {set(' '.join(now).split()) ^ set(' '.join(expected).split())}"

    db.setup("CREATE DATABASE other")
    for name in DATABASES:
        db.setup(SCHEMA, dbname=name)
    # An UPDATE of a table that is published and has no key fails.
    db.setup("CREATE UNLOGGED TABLE counter AS SELECT 0 AS n", "CREATE PUBLICATION everything FOR ALL TABLES")
    expected = state()
    assert not any(map(failed, expected)), expected
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    serves(0)
    proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", db.dir / "conf" / f"{db.proxies[0]['name']}.toml"], stderr=(db.root / "proxy.log").open("w"))
    db.cleanup.callback(kill_family, proxy)
    wait_for(lambda: db.once("SELECT 1") == 1, "the proxy does not serve")
    is_kept("the end of holdfast up")

    done = threading.Event()
    db.cleanup.callback(done.set)
    load = background(count, db.connect())
    switch_over()
    is_kept("a switchover")
    restart_primary()
    is_kept("SIGTERM")
    done.set()
    load.result()

    db.connect().execute("BEGIN; UPDATE egg SET hen = NULL")
    restart_primary()
    is_kept("SIGTERM beside an open transaction")

    for what, groups in ("a stop of the standbys first", lambda: [db.standbys(), [db.primary()]]), ("a stop of all at once", lambda: [db.nodes]):
        wait_for(db.could_switch_over, "the standbys are not ready")
        before = db.status()["epoch"]
        for nodes in groups():
            stop(*nodes)
        hosts.power_on(*db.nodes)
        serves(before)
        is_kept(what)
    orphan = db.once("INSERT INTO egg (hen) VALUES (9)")
    assert failed(orphan) and orphan.code == "23503", f"a row that breaks a foreign key gets {orphan}"


case(steps)
