"""What free text from a table does to its session holds, as on a direct connection.

Steps: a function splices its argument into dynamic SQL. Each session has it run one command from a row, and then looks for the effect.
Expected: each finds it, or is refused.
Before: the channel stays, and the seed and the library are lost.
Versions: 15 and 18
"""

from lib import ask, case, refused, value


def steps(db):
    db.setup("CREATE FUNCTION run(x text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || x; END $$",
             "CREATE TABLE jobs AS VALUES (0, '1; UNLISTEN news'), (1, 'setseed(0.5)'), (2, $$1; LOAD 'auto_explain'$$)")
    server, wrong = db.server(), {}
    server.execute("SELECT setseed(0.5)")
    looks = [("SELECT count(*) FROM pg_listening_channels()", 0), ("SELECT random()", value(server, "SELECT random()")),
             ("SHOW auto_explain.log_analyze", "off")]
    for job, (look, want) in enumerate(looks):
        session = db.connect()
        session.execute("LISTEN news")
        if refused(ask(session, f"SELECT run(column2) FROM jobs WHERE column1 = {job}")):
            continue
        for _ in range(3):  # they take the idle backends
            db.connect().execute("BEGIN; SELECT pg_current_xact_id()")
        if (got := ask(session, look)) != want:
            wrong[look] = got
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True, replicas=0)
