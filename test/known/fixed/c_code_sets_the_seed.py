"""A session keeps a seed that C code has set.

Steps: a trigger, a deferred one and a stable function of an unknown library call setseed. A session runs each, changes backends, and draws.
Expected: the seed's first value, as directly. A session whose C code leaves the seed alone keeps no backend.
Before: another value.
"""

import subprocess

from lib import ask, begin_write, case, pg_bin, value

FORMS = [["INSERT INTO NAME VALUES (1)"], ["BEGIN", "INSERT INTO NAME VALUES (1)", "COMMIT"], ["BEGIN", "INSERT INTO NAME VALUES (1)", "ROLLBACK"],
         ["BEGIN", "INSERT INTO late_NAME VALUES (1)", "COMMIT"], ["INSERT INTO late_NAME VALUES (1)"], ["SELECT stable_NAME()"], ["SELECT stable_NAME(); SELECT 1 / 0"]]
SOURCE = r"""
#include "postgres.h"
#include "fmgr.h"
#include "utils/builtins.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(sow);
PG_FUNCTION_INFO_V1(idle);
Datum idle(PG_FUNCTION_ARGS) { return (Datum) 0; }
Datum sow(PG_FUNCTION_ARGS) { DirectFunctionCall1(setseed, Float8GetDatum(0.5)); return (Datum) 0; }
"""


def steps(db):
    library, headers = db.shared / "mine.so", subprocess.check_output([pg_bin() / "pg_config", "--includedir-server"], text=True).strip()
    (db.shared / "xlocale.h").write_text("#include <locale.h>")  # the server may have been built with an older C library
    subprocess.run(["cc", "-shared", "-fPIC", "-I", headers, "-I", db.shared, "-o", library, "-x", "c", "-"], input=SOURCE, text=True, check=True)
    for name in "sow", "idle":
        db.setup(f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE c AS '{library}'", f"CREATE FUNCTION stable_{name}() RETURNS int STABLE LANGUAGE c AS '{library}', '{name}'",
                 f"CREATE TABLE {name} (n int)", f"CREATE TRIGGER t AFTER INSERT ON {name} EXECUTE FUNCTION {name}()", f"CREATE TABLE late_{name} (n int)",
                 f"CREATE CONSTRAINT TRIGGER t AFTER INSERT ON late_{name} INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION {name}()")
    server, others, wrong = db.server(), [db.connect() for _ in range(3)], []
    server.execute("SELECT setseed(0.5)")
    want = value(server, "SELECT random()")
    plain = [db.connect() for _ in FORMS]
    for session, form in zip(plain, FORMS):
        for sql in form:
            ask(session, sql.replace("NAME", "idle"))
    if not db.direct:
        assert not (pinned := db.connect(dbname="holdfast").execute("SHOW PINNED").fetchall()), f"these are pinned: {pinned}"
    for form in FORMS:
        with db.connect() as session:
            for sql in form:
                ask(session, sql.replace("NAME", "sow"))
            for other in others:  # they take the idle backends
                begin_write(other)
            if (got := ask(session, "SELECT random()")) != want:
                wrong.append((form, got))
            for other in others:
                other.execute("ROLLBACK")
    assert not wrong, f"in place of {want}: {wrong}"


case(steps, direct=True, replicas=0)
