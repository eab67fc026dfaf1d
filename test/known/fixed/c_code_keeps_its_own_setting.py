"""A session keeps a custom setting that only C code makes and reads.

Steps: a trigger of an unknown library makes a setting that only a C function reads. The session fires it, and changes backends.
Expected: the setting, as directly. Another session has none, and none keeps a backend.
Before: no setting.
"""

import subprocess

from lib import case, pg_bin

SOURCE = r"""
#include "postgres.h"
#include "fmgr.h"
#include "utils/builtins.h"
#include "utils/guc.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(keep);
PG_FUNCTION_INFO_V1(kept);
Datum keep(PG_FUNCTION_ARGS) { SetConfigOption("mine.secret", "yes", PGC_USERSET, PGC_S_SESSION); return (Datum) 0; }
Datum kept(PG_FUNCTION_ARGS) { const char *v = GetConfigOption("mine.secret", true, false); PG_RETURN_TEXT_P(cstring_to_text(v ? v : "unset")); }
"""


def steps(db):
    library, headers = db.shared / "mine.so", subprocess.check_output([pg_bin() / "pg_config", "--includedir-server"], text=True).strip()
    (db.shared / "xlocale.h").write_text("#include <locale.h>")  # the server may have been built with an older C library
    subprocess.run(["cc", "-shared", "-fPIC", "-I", headers, "-I", db.shared, "-o", library, "-x", "c", "-"], input=SOURCE, text=True, check=True)
    db.setup(f"CREATE FUNCTION kept() RETURNS text STABLE LANGUAGE c AS '{library}'", f"CREATE FUNCTION keep() RETURNS trigger LANGUAGE c AS '{library}'",
             "CREATE TABLE t (n int)", "CREATE TRIGGER t AFTER INSERT ON t EXECUTE FUNCTION keep()")
    session = db.connect()
    session.execute("INSERT INTO t VALUES (1)")
    if not db.direct:
        assert not (pinned := db.connect(dbname="holdfast").execute("SHOW PINNED").fetchall()), f"these are pinned: {pinned}"
    assert (got := db.everywhere(session, "SELECT kept()")) == {"yes"}, f"it got {got}"
    assert (got := db.strangers("SELECT kept()")) == {"unset"}, f"others got {got}"


case(steps, direct=True, replicas=0)
