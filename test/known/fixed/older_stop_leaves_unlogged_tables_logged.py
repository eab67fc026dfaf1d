"""A cluster that 18bf6ada stopped, with its unlogged tables made logged, opens with them unlogged again (upgrades.md).

Versions: 15 and 18
Steps: put a database in the state that such a stop leaves, and start it. A reader counts in repeatable-read blocks from the first moment,
and the index of one table takes 6 s to build. That table owns a logged sequence. Draw on it, and crash the primary.
Expected: the tables are unlogged and the note is gone. No count lacks a row, and no value comes twice.
With STOPPED_BY, that binary makes the stop.
"""

import os

import lib
from lib import ask, case, failed, value, wait_for

SCHEMA = """CREATE TABLE switch (); CREATE FUNCTION slowly(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
  AS 'BEGIN PERFORM pg_sleep(2) FROM public.switch, pg_class c WHERE c.oid = ''public.jobs''::regclass AND relpersistence = ''u''; RETURN n; END';
CREATE UNLOGGED TABLE jobs (id serial PRIMARY KEY); CREATE INDEX ON jobs (slowly(id)); INSERT INTO jobs SELECT FROM generate_series(1, 3);
ALTER SEQUENCE jobs_id_seq SET LOGGED;
CREATE UNLOGGED TABLE steps (job int REFERENCES jobs); INSERT INTO steps VALUES (1);
CREATE UNLOGGED SEQUENCE tickets; SELECT setval('tickets', 500); INSERT INTO switch DEFAULT VALUES"""
OLDER_STOP = """ALTER TABLE jobs SET LOGGED; ALTER TABLE steps SET LOGGED; ALTER SEQUENCE tickets SET LOGGED;
DO $$BEGIN EXECUTE format('ALTER ROLE holdfast_agent IN DATABASE app SET holdfast.unlogged = %L',
  (SELECT string_agg(oid || ':' || encode(namesend(relname), 'hex'), ' ') FROM pg_class WHERE relname IN ('jobs', 'steps', 'tickets'))); END$$"""
STATE = """SELECT concat_ws(' ', (SELECT string_agg(relpersistence::text, '' ORDER BY relname) FROM pg_class WHERE relname IN ('jobs', 'jobs_id_seq', 'steps', 'tickets')),
  (SELECT count(*) FROM steps), (SELECT last_value FROM tickets), (SELECT count(*) FROM pg_db_role_setting WHERE setconfig::text ~ 'holdfast.unlogged'))"""
NEWER, lib.HOLDFAST = lib.HOLDFAST, os.environ.get("STOPPED_BY", lib.HOLDFAST)


def steps(db):
    server = db.server()
    server.execute(SCHEMA)
    server.execute("SELECT nextval('jobs_id_seq')")
    if lib.HOLDFAST == NEWER:
        server.execute(OLDER_STOP)
    db.stop()
    lib.HOLDFAST = NEWER
    db._start()

    counts = []

    def counted():
        counts.append(db.once("BEGIN ISOLATION LEVEL REPEATABLE READ; DO $$BEGIN ASSERT (SELECT count(*) FROM jobs) = 3; END$$; COMMIT"))
        assert not failed(counts[-1]) or counts[-1].code != "P0004", "a repeatable-read block has missed rows"
        return not failed(counts[-1])

    wait_for(counted, "nothing is served")
    session = db.connect()
    assert (state := value(session, STATE)) == "upuu 1 500 0", f"the cluster has opened with {state}"
    drawn = [value(session, "SELECT nextval('jobs_id_seq')") for _ in range(3)]
    wait_for(db.could_switch_over, "the standbys are not ready")
    db.fail_over()
    assert (again := ask(session, "SELECT nextval('jobs_id_seq')")) > max(drawn), f"the sequence gave {drawn}, and then {again}"


case(steps)
