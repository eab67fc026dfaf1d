"""A seed holds for its session, though it is set locally and by a computed name.

Steps: each session sets the seed in such a way, changes backends, and draws. Others set an ordinary setting in the same ways.
Expected: the seed's first value, as directly. The others keep no backend.
Before: another value.
Versions: 15 and 18
"""

from lib import Wire, ask, begin_write, bind, case, execute, message, parse, value

SET = """SELECT set_config(key, value, true) FROM json_each_text('{"NAME": "0.5"}')"""
OTHER = SET.replace("NAME", "app.other")
# A list within a form is a pipeline.
FORMS = [
    [[SET, OTHER]],
    [["BEGIN", SET, "INSERT INTO t VALUES (1)", OTHER, "COMMIT"]],
    ["BEGIN", "SAVEPOINT a", ["SELECT 1 / 0", OTHER], ["ROLLBACK TO a", SET, OTHER], "COMMIT"],
    [SET],
    ["BEGIN", SET, "INSERT INTO t VALUES (1)", "COMMIT"],
    ["BEGIN", SET, "ROLLBACK"],
    [f"BEGIN; {SET}; SELECT 1; COMMIT"],
    [f"{SET}; SELECT 1 / 0"],
    ["BEGIN", SET, "SELECT 1 / 0", "ROLLBACK"],
    [f"PREPARE p AS {SET}", "EXECUTE p"],
    ["BEGIN", f"DECLARE c CURSOR FOR {SET}", "FETCH c", "COMMIT"],
    ["SELECT put(lower('NAME'))"],
    ["BEGIN", "INSERT INTO late VALUES ('NAME')", "COMMIT"],
    [("SELECT set_config(%s, %s, true)", ["NAME", "0.5"])],
    [("SELECT set_config(lower(%s), %s, true)", ["NAME", "0.5"])],
]


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE late (name text)",
             "CREATE FUNCTION put(name text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN set_config(name, '0.5', true); END$$",
             "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM put(NEW.name); RETURN NULL; END$$",
             "CREATE CONSTRAINT TRIGGER t AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fire()")
    server, others, wrong = db.server(), [db.connect() for _ in range(3)], []
    server.execute("SELECT setseed(0.5)")
    want = value(server, "SELECT random()")

    def run(session, form, name):
        for sql in form:
            if isinstance(sql, tuple):
                session.execute(sql[0], [name, sql[1][1]])
            elif isinstance(sql, list):
                Wire(session).ask(*(parse(each.replace("NAME", name)) + bind() + execute() for each in sql), message(b"S"))
            else:
                ask(session, sql.replace("NAME", name))

    plain = [db.connect() for _ in FORMS]
    for session, form in zip(plain, FORMS):
        run(session, form, "app.tenant")
    if not db.direct:
        assert not (pinned := db.connect(dbname="holdfast").execute("SHOW PINNED").fetchall()), f"these are pinned: {pinned}"
    for form in FORMS:
        with db.connect() as session:
            run(session, form, "seed")
            for other in others:  # they take the idle backends
                begin_write(other)
            if (got := ask(session, "SELECT random()")) != want:
                wrong.append((form, got))
            for other in others:
                other.execute("ROLLBACK")
    assert not wrong, f"in place of {want}: {wrong}"


case(steps, direct=True, replicas=0)
