"""A session keeps a custom setting whose name only C code computes, or gets an error.

Steps: a trigger of an unknown library makes a setting that only a C function reads. Both compute its name. The session fires it, and changes backends.
Expected: the setting, as directly.
Before: no setting.
Cause: only the constant names in such a library were read back.
"""

import subprocess

from lib import ask, begin_write, case, pg_bin, refused

SOURCE = r"""
#include "postgres.h"
#include "fmgr.h"
#include "utils/builtins.h"
#include "utils/guc.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(keep);
PG_FUNCTION_INFO_V1(kept);
Datum keep(PG_FUNCTION_ARGS) { SetConfigOption(psprintf("mine.key%d", 7), "yes", PGC_USERSET, PGC_S_SESSION); return (Datum) 0; }
Datum kept(PG_FUNCTION_ARGS) { const char *v = GetConfigOption(psprintf("mine.key%d", 7), true, false); PG_RETURN_TEXT_P(cstring_to_text(v ? v : "unset")); }
"""


def steps(db):
    library, headers = db.shared / "mine.so", subprocess.check_output([pg_bin() / "pg_config", "--includedir-server"], text=True).strip()
    (db.shared / "xlocale.h").write_text("#include <locale.h>")  # the server may have been built with an older C library
    subprocess.run(["cc", "-shared", "-fPIC", "-I", headers, "-I", db.shared, "-o", library, "-x", "c", "-"], input=SOURCE, text=True, check=True)
    db.setup(f"CREATE FUNCTION kept() RETURNS text STABLE LANGUAGE c AS '{library}'", f"CREATE FUNCTION keep() RETURNS trigger LANGUAGE c AS '{library}'",
             "CREATE TABLE t (n int)", "CREATE TRIGGER t AFTER INSERT ON t EXECUTE FUNCTION keep()")
    session = db.connect()
    if not refused(ask(session, "INSERT INTO t VALUES (1)")):
        for _ in range(4):  # they take the idle backends
            begin_write(db.connect())
        got = ask(session, "SELECT kept()")
        assert got == "yes" or refused(got), f"it got {got}"


case(steps, direct=True, replicas=0)
