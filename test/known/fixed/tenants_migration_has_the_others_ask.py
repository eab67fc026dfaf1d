"""While one tenant's change of the schema commits, only the statements that can reach its objects ask the agent.

Versions: 15 and 18
Steps: tenants have the same objects in schemas of their own, and find them in five ways. Each kind of DDL runs in another tenant's schema,
through the first proxy or directly, and is held at its commit. Meanwhile the second proxy's calls to the agent are counted.
Then definitions that change a setting take the place of harmless ones, or hide them, while other tenants keep the old analysis in use.
Expected: the bystanders make no calls, a statement that reaches the change does, and each session keeps what the new definitions set.
"""

import re
import urllib.request

from lib import ask, background, case, failed, value, wait_for

OBJECTS = """CREATE DOMAIN amount AS int CHECK (VALUE >= 0);
    CREATE TABLE orders (id int PRIMARY KEY, n amount, plan int REFERENCES public.plans); INSERT INTO orders VALUES (1, 0);
    CREATE TABLE events (id bigserial PRIMARY KEY); CREATE TABLE notes (id int); CREATE VIEW recent AS SELECT id FROM orders;
    CREATE FUNCTION total() RETURNS text LANGUAGE sql STABLE AS 'SELECT count(*)::text FROM recent';
    CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';"""
GATE = """CREATE TABLE plans (id int PRIMARY KEY); CREATE VIEW shared AS SELECT 'old'::text AS v; CREATE TABLE gate (id int);
    CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER hold AFTER INSERT ON gate INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hold();"""
WORK = ["SELECT * FROM {0}recent, {0}notes", "UPDATE {0}orders SET n = n + 1 WHERE id = 1", "INSERT INTO {0}events DEFAULT VALUES"]
CHANGES = ["ALTER TABLE orders ADD COLUMN added int", "ALTER TABLE {0}.orders ALTER n SET NOT NULL", "CREATE INDEX ON orders (length(id::text))",
           "ALTER TABLE notes RENAME TO memos; CREATE TABLE notes (id int, plan int)", "CREATE OR REPLACE VIEW recent AS SELECT id, n FROM orders",
           "CREATE TRIGGER pass BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION pass()", "ALTER DOMAIN amount SET DEFAULT 1",
           "DO $$ BEGIN EXECUTE format('ALTER TABLE %I.orders ADD COLUMN computed int', '{0}'); END $$",
           "CREATE OR REPLACE FUNCTION total() RETURNS text LANGUAGE sql STABLE AS 'SELECT count(*)::text FROM orders'"]
ROUNDS = 5


def steps(db):
    shop, by_default, by_name = db.role("shop"), db.role("by_default", "IN ROLE shop"), db.role("by_name", "IN ROLE shop")
    db.setup("ALTER DATABASE app OWNER TO shop", "ALTER ROLE by_default SET search_path = by_role, public")
    tenants = "by_session by_block by_role by_name spelt proxied direct".split()
    db.setup(GATE, *(f"CREATE SCHEMA {name}; SET search_path = {name}; {OBJECTS}" for name in tenants), "CREATE SCHEMA empty", **shop)
    keeper = db.server()

    def connect(path=None, **login):
        session = db.connect(1, **(login or shop))
        if path:
            session.execute(f"SET search_path = {path}")
        return session

    plain = [sql.format("") for sql in WORK] + ["SELECT total()"]
    bystanders = [(connect("by_session, public"), plain), (connect(**by_default), plain), (connect(**by_name), plain),
                  (connect(), ["BEGIN", "SET LOCAL search_path = by_block, public", *plain, "COMMIT"]),
                  (connect(), [sql.format("spelt.") for sql in WORK])]

    def calls():
        page = urllib.request.urlopen(db.proxies[1]["http"] + "/metrics").read().decode()
        return float(re.search(r'holdfast_agent_requests_total{kind="call"} (\S+)', page)[1])

    def fewest_calls(session, statements):
        """A backend's first statement after a commit of DDL has its check to answer for, so some rounds make a call."""
        least = None
        for _ in range(4 * ROUNDS):
            before = calls()
            errors = list(filter(failed, [ask(session, sql) for sql in statements]))
            assert not errors, f"{statements} gave {errors}"
            least = min(calls() - before, least or 1e9)
            if not least:
                break
        return least

    for schema, migration in ("proxied", db.connect(0, **shop)), ("direct", db.server(**shop)):
        migration.execute(f"SET search_path = {schema}, public")
        for change in CHANGES:
            keeper.execute("SELECT pg_advisory_lock(7)")
            for sql in "BEGIN", change.format(schema), "INSERT INTO gate VALUES (1)":
                migration.execute(sql)
            commit = background(migration.execute, "COMMIT")
            wait_for(lambda: value(keeper, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") == 1, "the commit did not wait")
            for session, statements in bystanders:
                assert not fewest_calls(session, statements), f"{statements} asks the agent while this commits in {schema}: {change}"
            if "FUNCTION total" in change:
                for session, sql in (connect(f"{schema}, public"), "SELECT total()"), (connect("by_session"), f"SELECT {schema}.total()"):
                    assert fewest_calls(session, [sql]), f"{sql} does not ask the agent while its function is replaced in {schema}"
            keeper.execute("SELECT pg_advisory_unlock(7)")
            commit.result()

        # The session has prepared its statements, and had their analyses, under a path that the changes spare.
        mover = connect("by_session, public")
        for path, sql, change in [
                (schema, "SELECT total()", "CREATE OR REPLACE FUNCTION total() RETURNS text LANGUAGE sql AS $$SELECT {}$$"),
                ("empty, by_session", "SELECT * FROM recent", "DROP VIEW IF EXISTS empty.recent; CREATE VIEW empty.recent AS SELECT length({}) AS id"),
                (f"{schema}, public", "SELECT * FROM shared", "CREATE VIEW shared AS SELECT {} AS v")]:
            name = f"app.set_by_{schema}_{len(change)}"
            mover.execute("SET search_path = by_session, public")
            mover.execute(sql, prepare=True)
            migration.execute(change.format(f"set_config('{name}', 'new', false)"))
            mover.execute(sql, prepare=True)
            mover.execute(f"SET search_path = {path}")
            mover.execute(sql, prepare=True)
            seen = db.everywhere(mover, f"SELECT current_setting('{name}', true)", **shop)
            assert set(seen) == {"new"}, f"after {change} in {schema}, the session's setting is {seen}"


case(steps)
