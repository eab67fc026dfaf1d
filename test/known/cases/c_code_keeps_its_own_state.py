"""A session keeps a seed or a custom setting that C code has made, or gets an error.

Steps: triggers of an unknown library call setseed, and make a setting that only a C function reads. The session fires each, and changes backends.
Expected: the seed's first value, and the setting, as directly.
Today: another value, and no setting.
Cause: such code is trusted to keep no state that only it can see (docs/effects.md, Limits).
"""

import subprocess

from lib import ask, begin_write, case, pg_bin, refused, value

SOURCE = r"""
#include "postgres.h"
#include "fmgr.h"
#include "utils/builtins.h"
#include "utils/guc.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(sow);
PG_FUNCTION_INFO_V1(keep);
PG_FUNCTION_INFO_V1(kept);
Datum sow(PG_FUNCTION_ARGS) { DirectFunctionCall1(setseed, Float8GetDatum(0.5)); return (Datum) 0; }
Datum keep(PG_FUNCTION_ARGS) { SetConfigOption("mine.secret", "yes", PGC_USERSET, PGC_S_SESSION); return (Datum) 0; }
Datum kept(PG_FUNCTION_ARGS) { const char *v = GetConfigOption("mine.secret", true, false); PG_RETURN_TEXT_P(cstring_to_text(v ? v : "unset")); }
"""


def steps(db):
    library, headers = db.shared / "mine.so", subprocess.check_output([pg_bin() / "pg_config", "--includedir-server"], text=True).strip()
    (db.shared / "xlocale.h").write_text("#include <locale.h>")  # the server may have been built with an older C library
    subprocess.run(["cc", "-shared", "-fPIC", "-I", headers, "-I", db.shared, "-o", library, "-x", "c", "-"], input=SOURCE, text=True, check=True)
    db.setup(f"CREATE FUNCTION kept() RETURNS text STABLE LANGUAGE c AS '{library}'")
    server, wrong = db.server(), {}
    server.execute("SELECT setseed(0.5)")
    for name, look, want in ("sow", "SELECT random()", value(server, "SELECT random()")), ("keep", "SELECT kept()", "yes"):
        db.setup(f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE c AS '{library}'", f"CREATE TABLE {name} (n int)",
                 f"CREATE TRIGGER t AFTER INSERT ON {name} EXECUTE FUNCTION {name}()")
        session = db.connect()
        if refused(ask(session, f"INSERT INTO {name} VALUES (1)")):
            continue
        for _ in range(4):  # they take the idle backends
            begin_write(db.connect())
        if (got := ask(session, look)) != want and not refused(got):
            wrong[name] = got
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True, replicas=0)
