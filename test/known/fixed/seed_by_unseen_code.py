"""A session keeps the seed that code has set where no analysis sees it.

Steps: each session has setseed called in another way: from a table, through a trigger or a view that is temporary or not committed,
or by a held cursor in its commit. Others take the idle backends. A migration makes such objects and an extension, and its backend ends.
Expected: random() follows the seed. The migration's session goes on.
Before: they go on without their seed.
Versions: 15 and 18
"""

from lib import ask, case, failed, value, wait_for

TEXT = "SELECT run(x) FROM jobs"
FORMS = {
    "a temporary trigger": ["CREATE TEMP TABLE s (n int)", "CREATE TRIGGER g AFTER INSERT ON s EXECUTE FUNCTION sow()", "INSERT INTO s VALUES (1)", "DROP TABLE s"],
    "a block's trigger": ["BEGIN", "CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION sow()", "INSERT INTO t VALUES (1)", "ROLLBACK"],
    "a Query's trigger": ["CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION sow(); INSERT INTO t VALUES (1); DROP TRIGGER g ON t"],
    "a block's view": ["BEGIN", f"CREATE VIEW v AS {TEXT}", "TABLE v", "ROLLBACK"],
    "a temporary view": [f"CREATE TEMP VIEW v AS {TEXT}", "TABLE v", "DISCARD TEMP"],
    "a prepared statement": [f"PREPARE p AS {TEXT}", "EXECUTE p"],
    "DO": ["DO $$ DECLARE t text := (SELECT x FROM jobs); BEGIN EXECUTE 'SELECT ' || t; END $$"],
    "a held cursor": [f"DECLARE c CURSOR WITH HOLD FOR {TEXT}", "CLOSE c"],
    "a block's held cursor": ["BEGIN", f"DECLARE c CURSOR WITH HOLD FOR {TEXT}", "COMMIT", "CLOSE c"],
    "EXPLAIN": [f"EXPLAIN ANALYZE {TEXT}"],
}
MIGRATION = ["BEGIN", "CREATE VIEW draws AS SELECT random()", "TABLE draws", "CREATE EXTENSION pg_trgm", "TABLE draws", "COMMIT"]


def steps(db):
    db.setup("CREATE FUNCTION run(x text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || x; RETURN 1; END $$",
             "CREATE FUNCTION sow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM setseed(0.5); RETURN NULL; END $$",
             "CREATE TABLE t (n int)", "CREATE TABLE jobs AS SELECT 'setseed(0.5)' AS x")
    server = db.server()
    seeded, wrong = value(server, "SELECT random() FROM setseed(0.5)"), {}
    for form, statements in FORMS.items():
        session = db.connect()
        errors = [answer for sql in statements if failed(answer := ask(session, sql))]
        rivals = [db.connect() for _ in range(3)]
        for rival in rivals:
            rival.execute("BEGIN; SELECT pg_current_xact_id()")
        if (got := errors or ask(session, "SELECT random()")) != seeded:
            wrong[form] = got
        for one in [session, *rivals]:
            one.close()
    assert not wrong, f"these differ: {wrong}"
    if db.direct:
        return
    session = db.connect(application_name="migration")
    for sql in MIGRATION:
        session.execute(sql)
    its_backends = "FROM pg_stat_activity WHERE application_name = 'migration'"
    server.execute(f"SELECT pg_terminate_backend(pid) {its_backends}")
    wait_for(lambda: not value(server, f"SELECT count(*) {its_backends}"), "its backend lives on")
    assert (got := ask(session, "SELECT 1")) == 1, f"the migration's session got {got}"


case(steps, direct=True, replicas=0)
