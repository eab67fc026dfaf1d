"""What free text does to its session holds, as on a direct connection.

Steps: a function splices its argument into dynamic SQL. Each session has it run one command, and then looks for the effect.
Expected: each finds it, or its UNLISTEN is refused.
Before: the channel and the statement stay, the seed and the library are lost, and the block's EXECUTE gets 26000.
"""

from lib import ask, case, failed, refused, value

FORMS = {
    "UNLISTEN": (["LISTEN news", "SELECT run('1; UNLISTEN news')"], "SELECT count(*) FROM pg_listening_channels()", 0),
    "DEALLOCATE": (["PREPARE p AS SELECT 1", "SELECT run('1; DEALLOCATE p')"], "PREPARE p AS SELECT 2", "PREPARE"),
    "PREPARE": (["BEGIN", "SELECT run('1; PREPARE q AS SELECT 7')"], "EXECUTE q", 7),
}


def steps(db):
    db.setup("CREATE FUNCTION run(x text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || x; END $$")
    server, wrong = db.server(), {}
    server.execute("SELECT setseed(0.5)")
    seed = ["SELECT run('setseed(0.5)')"], "SELECT random()", value(server, "SELECT random()")
    library = ["SELECT run($$1; LOAD 'auto_explain'$$)"], "SHOW auto_explain.log_analyze", "off"
    for form, (statements, look, want) in {**FORMS, "setseed": seed, "LOAD": library}.items():
        session = db.connect()
        errors = [answer for sql in statements if failed(answer := ask(session, sql))]
        if form == "UNLISTEN" and errors and refused(errors[0]):
            continue
        for _ in range(3):  # they take the idle backends
            db.connect().execute("BEGIN; SELECT pg_current_xact_id()")
        if (got := errors or ask(session, look)) != want:
            wrong[form] = got
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True, replicas=0)
