"""Measures what a rule costs ordinary work: 10 sessions run each load 20 times, in turn. Run it as a case: see test/known/cases/lib.py."""

import os
import shutil
import statistics
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../../test/known/cases"))
from lib import ask, case, failed

NODE = "current_setting('holdfast.node')"
TABLES = ["CREATE EXTENSION citext", "CREATE EXTENSION moddatetime", "CREATE TABLE users (mail citext PRIMARY KEY, seen timestamp)", "INSERT INTO users VALUES ('a@b')",
          "CREATE TRIGGER t BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION moddatetime(seen)", "CREATE TABLE plain AS SELECT 1 id"]
LOOKUP, TOUCH = f"SELECT {NODE} FROM users WHERE mail = 'A@B'", "UPDATE users SET seen = NULL"
# In the database `unknown`, citext and moddatetime come from copies under other names.
LOADS = {
    "contrib": ("known", f"SELECT {NODE} FROM users WHERE mail = 'A@B' AND 'a=>1'::hstore ? 'a' AND 'word' % 'words' AND digest('x', 'md5') > '' AND 'a.b'::ltree <@ 'a'"),
    "contrib trigger": ("known", TOUCH),
    "unknown =": ("unknown", LOOKUP),
    "= of integers beside it": ("unknown", f"SELECT {NODE} FROM plain WHERE id = 1"),
    "unknown trigger": ("unknown", TOUCH),
    "routing trigger": ("known", "INSERT INTO routed VALUES ('eu')"),
    "settings from JSON": ("known", """BEGIN; SELECT set_config(key, value, true) FROM json_each_text('{"app.tenant": "1"}'); SELECT count(*) FROM docs; COMMIT"""),
}
MIGRATION = ["BEGIN", "CREATE TRIGGER note AFTER INSERT ON docs EXECUTE FUNCTION note()", "UPDATE plain SET id = 1; COMMIT"]


def steps(db):
    folder = db.once("SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'")
    db.setup("CREATE DATABASE known", "CREATE DATABASE unknown")
    db.setup(*TABLES, *(f"CREATE EXTENSION {name}" for name in ("hstore", "pg_trgm", "pgcrypto", "ltree")),
             "CREATE TABLE docs AS SELECT '1' tenant", "ALTER TABLE docs ENABLE ROW LEVEL SECURITY", "CREATE POLICY p ON docs USING (tenant = current_setting('app.tenant'))",
             "CREATE TABLE routed (region text)", "CREATE TABLE routed_eu (region text)",
             "CREATE FUNCTION route() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE 'INSERT INTO routed_' || NEW.region || ' SELECT $1.*' USING NEW; RETURN NULL; END$$",
             "CREATE TRIGGER t BEFORE INSERT ON routed FOR EACH ROW EXECUTE FUNCTION route()",
             "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM current_query(); RETURN NULL; END'", dbname="known")
    db.setup(*TABLES, *(f"UPDATE pg_proc SET probin = '{shutil.copy(f'{folder}/{name}.so', db.shared / f'my{name}.so')}' WHERE probin = '$libdir/{name}'"
                        for name in ("citext", "moddatetime")), dbname="unknown")
    primary, console = db.primary(), db.connect(dbname="holdfast")
    for n, (name, (database, sql)) in enumerate(LOADS.items()):
        login = db.role(f"user{n}", "IN ROLE pg_read_all_data, pg_write_all_data")
        sessions, times, answers = [db.connect(**login, dbname=database) for _ in range(10)], [], []
        for session in sessions * 20:
            began = time.perf_counter()
            answers.append(ask(session, sql))
            times.append(time.perf_counter() - began)
        pinned = sum(login["user"] in map(str, row) for row in console.execute("SHOW PINNED").fetchall())
        unset = sum(failed(ask(session, f"SELECT current_setting('new.name{n}_{i}', true)")) for i, session in enumerate(sessions))
        print(f"{name}: {statistics.median(times) * 1000:.2f} ms, {pinned} pinned, {sum(answer in db.nodes and answer != primary for answer in answers)} on replicas,",
              f"{sum(map(failed, answers))} errors, {unset} refused a new setting", *{answer for answer in answers if failed(answer)}, flush=True)
        for session in sessions:
            session.close()
    session = db.connect(dbname="known")
    print("migration:", [ask(session, sql) for sql in MIGRATION][-1])


case(steps)
