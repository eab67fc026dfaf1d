"""A backend with a temporary schema serves only sessions that have one or begin by making one, and shows them nothing of the last.

Steps: sessions get a temporary schema in several ways. After each, another asks for its own, late in a block that has written.
Then many sessions in turn make temporary tables of one name and leave, and check what they find.
Expected: as directly. The many share a few backends.
Before: the askers got another's schema or 55000, and each of the many used a backend up.
Versions: 15 and 18
"""

from lib import SYNC, Wire, ask, begin_write, bind, case, execute, need, parse, query, within

FUNCTION = "CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql AS 'SELECT 1'; SELECT pg_temp.f(); DROP FUNCTION pg_temp.f()"
MAKERS = [
    [FUNCTION],
    ["BEGIN", "SELECT pg_current_xact_id()", FUNCTION, "COMMIT"],
    ["CREATE TEMP TABLE t ()", "DROP TABLE t"],
    ["CREATE TEMP TABLE t () ON COMMIT DROP"],
    ["SELECT scratch()"],
    ["SELECT run('CREATE TEMP ' || upper('table') || ' t () ON COMMIT DROP')"],
    ["SET search_path = pg_temp, public", "SELECT current_schema()"],
    ["BEGIN", "SET LOCAL search_path = pg_temp", "CREATE TABLE t ()", "DROP TABLE t", "COMMIT"],
]
LOOK = """SELECT concat(pg_my_temp_schema(), current_schemas(true), (TABLE own), run('SELECT pg_my_temp_schema()'),
          (SELECT count(*) FROM pg_namespace WHERE nspname ~ '^pg_temp' AND NOT pg_is_other_temp_schema(oid)))"""
NONE = "0{pg_catalog,public}000"


def askers(db):
    for texts in MAKERS:
        maker, asker = db.connect(), db.connect()
        for text in texts:
            maker.execute(text)
        begin_write(asker)
        got = ask(asker, LOOK)
        assert got == NONE, f"after {texts} another got {got}"
        asker.close()
        maker.close()
    session = db.connect()
    for text in ("BEGIN", "CREATE TEMP TABLE t ()", "ROLLBACK"):
        session.execute(text)
    begin_write(session)
    got = ask(session, LOOK)
    assert got == NONE, f"after its own rollback a session got {got}"
    session.close()


def gone(db):
    need(within(10, lambda: db.once("SELECT count(*) FROM pg_class WHERE relpersistence = 't'") == 0), "a session's temporary table has outlived it")


def heirs(db):
    schemas = []
    for n in range(24):
        with db.connect() as session:
            wire = Wire(session)
            answers = [wire.ask(parse("SELECT count(*) FROM jobs", "count"), bind("count"), execute(), SYNC),
                       wire.ask(query("CREATE TEMP TABLE jobs (id serial)")),
                       wire.ask(query("SELECT lastval()")).code,
                       wire.ask(bind("count"), execute(), SYNC),
                       wire.ask(query("SELECT count_jobs()")),
                       wire.ask(query("SELECT concat(current_setting('work_mem'), count(*)) FROM pg_class WHERE relnamespace = pg_my_temp_schema()")),
                       wire.ask(query(f"SET work_mem = '5MB'; INSERT INTO jobs VALUES (DEFAULT); PREPARE p AS SELECT {n}; EXECUTE p")),
                       wire.ask(query("DROP TABLE jobs")),
                       wire.ask(query("SELECT count_jobs()")),
                       wire.ask(query("CREATE TEMP TABLE left_behind (id serial)"))]
            assert answers == ["2", "CREATE TABLE", "55000", "0", "0", "4MB2", str(n), "DROP TABLE", "2", "CREATE TABLE"], f"session {n} got {answers}"
            schemas.append(wire.ask(query("SELECT pg_my_temp_schema()")) + wire.ask(query("SELECT started()")))
            wire.socket.close()
            wire.input.close()
        gone(db)
    assert db.direct or len(set(schemas)) <= len(schemas) / 2, f"the sessions had {len(set(schemas))} backends"


def types(db):
    for kind, want in (("int", "integer"), ("text", "text")):
        with db.connect() as session:
            session.execute(f"CREATE TEMP TABLE shape (v {kind})")
            got = ask(session, "SELECT typed()")
        assert got == want, f"a function took {got} for {want}"
        gone(db)


def steps(db):
    db.setup("CREATE VIEW own AS SELECT pg_my_temp_schema()", "CREATE TABLE jobs AS SELECT generate_series(1, 2) id",
             "CREATE FUNCTION scratch() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE t () ON COMMIT DROP; END'",
             "CREATE FUNCTION run(sql text) RETURNS text LANGUAGE plpgsql AS $$DECLARE r text; BEGIN IF sql ~ '^SELECT' THEN EXECUTE sql INTO r; ELSE EXECUTE sql; END IF; RETURN r; END$$",
             "CREATE FUNCTION count_jobs() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM jobs); END'",
             "CREATE FUNCTION started() RETURNS text RETURN inet_client_port()::text",
             "SET check_function_bodies = off",
             "CREATE FUNCTION typed() RETURNS text LANGUAGE plpgsql AS 'DECLARE v shape.v%TYPE; BEGIN RETURN pg_typeof(v); END'")
    heirs(db)
    types(db)
    askers(db)


case(steps, direct=True, replicas=0)
