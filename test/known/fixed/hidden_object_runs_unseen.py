"""After a failover a session has its state, or gets an error (P3), also if another schema's code left that state.

Steps: the schema lodger is on no search path. Its namesake of f() and its cast call setseed. Each session reaches one of them
through a table's owner, a parameter's type, a column that the catalog lacks or a role that was revoked. The primary dies.
Expected: random() follows the seed, or the session gets an error.
Before the fix: each session went on without its seed.
Cause: such objects were left out of the analysis, as if the session could not find them (internal/shared/effects/sight.go).
"""

import struct

from lib import SYNC, Wire, case, execute, failed, message, need, query, value

SCHEMA = """CREATE ROLE lodger; CREATE SCHEMA lodger AUTHORIZATION lodger;
CREATE FUNCTION seed() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END';
CREATE FUNCTION f() RETURNS int RETURN 0; CREATE FUNCTION lodger.f() RETURNS int RETURN seed();
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM f(); RETURN OLD; END';
CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE CASCADE);
INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1); INSERT INTO tree VALUES (1, NULL), (2, 1);
CREATE TRIGGER note BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION note(); ALTER TABLE child OWNER TO lodger;
CREATE TRIGGER note BEFORE DELETE ON tree FOR EACH ROW EXECUTE FUNCTION note(); ALTER TABLE tree OWNER TO lodger;
CREATE TYPE lodger.own AS ENUM ('x'); CREATE FUNCTION lodger.spell(lodger.own) RETURNS varchar RETURN seed();
CREATE CAST (lodger.own AS varchar) WITH FUNCTION lodger.spell;
CREATE FUNCTION take(c refcursor) RETURNS void LANGUAGE plpgsql AS 'DECLARE r record; BEGIN FETCH c INTO r; PERFORM r.a::varchar; END'"""


def steps(db):
    db.setup(SCHEMA)
    server = db.server()
    own, seeded = value(server, "SELECT 'lodger.own'::regtype::oid"), value(server, "SELECT random()::text FROM setseed(0.5)")
    typed = message(b"P", b"\0SELECT $1::varchar\0" + struct.pack("!hI", 1, own)) + message(b"B", bytes(4) + struct.pack("!hi", 1, 1) + b"x\0\0")
    forms = {
        "a foreign key's action": ["DELETE FROM parent"],
        "one within a table": ["DELETE FROM tree WHERE id = 1"],
        "a parameter's type": [typed + execute() + SYNC],
        "a new table": ["BEGIN", "CREATE TABLE z (a lodger.own)", "INSERT INTO z VALUES ('x')", "SELECT a::varchar FROM z", "ROLLBACK"],
        "a cursor": ["BEGIN", "DECLARE c CURSOR FOR SELECT 'x'::lodger.own AS a", "SELECT take('c')", "COMMIT"],
    }
    clients = {form: Wire(db.connect()) for form in forms}
    for form, requests in forms.items():
        for request in requests:
            need(not failed(got := clients[form].ask(query(request) if isinstance(request, str) else request)), f"{form}: {got}")
    clerk = clients["a revoked role"] = Wire(db.connect(**db.role("clerk", "IN ROLE lodger")))
    clerk.ask(query("BEGIN; SELECT pg_current_xact_id(); SET LOCAL ROLE lodger"))
    db.setup("REVOKE lodger FROM clerk", "CREATE TABLE later ()")
    need([clerk.ask(query(sql)) for sql in ("SELECT f()", "COMMIT")] == ["1", "COMMIT"], "the namesake did not run")
    db.fail_over()
    answers = {form: client.ask(query("SELECT random()")) for form, client in clients.items()}
    lost = [form for form, got in answers.items() if not failed(got) and got != seeded]
    assert not lost, f"these went on without their seed: {lost}"


case(steps)
