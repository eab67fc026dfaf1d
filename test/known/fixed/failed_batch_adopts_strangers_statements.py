"""A session's prepared statements are never another client's (P5).

Steps: Carol and Alice each PREPARE a statement named report, with their own tenant in it. Carol sends a batch of two INSERTs. The first fails with 23505.
The second, which never runs, is into a table whose trigger routes by 'INSERT INTO log_' || NEW.region. She then runs EXECUTE report.
Expected: Carol's own statement runs, as directly. With CONTROL=1 the first INSERT succeeds.
Before: Alice's runs, and Carol's own is gone for good.
Cause: Set.Expose (internal/proxy/relay/prepared/names.go) forgets Alice's copy when it sends the Close, which the server skips after the error. After free text,
gotWhatTextHolds (freetext.go) takes any statement that the backend lists and the proxy does not know for one that the text has prepared.
"""

import os

from lib import SYNC, Wire, bind, case, execute, parse, query


def steps(db):
    db.setup("CREATE TABLE t (n int PRIMARY KEY)", "INSERT INTO t VALUES (0)", "CREATE TABLE log (region text)", "CREATE TABLE log_eu (LIKE log)",
             "CREATE FUNCTION route() RETURNS trigger LANGUAGE plpgsql AS"
             " $$BEGIN EXECUTE 'INSERT INTO log_' || NEW.region || ' SELECT ($1).*' USING NEW; RETURN NULL; END$$",
             "CREATE TRIGGER route BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION route()")
    for attempt in range(1, 6):  # all must meet on one backend
        sessions = {name: Wire(db.connect()) for name in ("carol", "alice")}
        for name, session in sessions.items():
            session.ask(query(f"PREPARE report AS SELECT '{name}'"))
        key = attempt if os.environ.get("CONTROL") else 0
        sessions["carol"].ask(parse(f"INSERT INTO t VALUES ({key})"), bind(), execute(), parse("INSERT INTO log VALUES ('eu')"), bind(), execute(), SYNC)
        got = sessions["carol"].ask(query("EXECUTE report"))
        assert got == "carol", f"Carol's EXECUTE report gave {got}"


case(steps, direct=True, replicas=0)
