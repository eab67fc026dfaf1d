"""A session keeps a setting that C code has made, however that code is labelled and reached.

Steps: immutable functions of unknown libraries change work_mem, by the server's own call or through SQL. They run by name, for an operator, a cast,
a type's input, a sort and an index. A session uses each, and changes backends.
Expected: the new value, as directly. Replicas still serve a table without that index, and the type of an unknown library that has no means to change a setting.
Before: the old value.
"""

import shutil
import subprocess

from lib import PATIENCE, case, pg_bin, value, within

SOURCE = r"""
#include "postgres.h"
#include "fmgr.h"
#include "executor/spi.h"
#include "utils/guc.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(tune);
PG_FUNCTION_INFO_V1(show);
PG_FUNCTION_INFO_V1(no_keys);
Datum no_keys(PG_FUNCTION_ARGS) { CHANGE; *(int32 *) PG_GETARG_POINTER(1) = 0; PG_RETURN_POINTER(NULL); }
Datum tune(PG_FUNCTION_ARGS) { CHANGE; PG_RETURN_INT32(1); }
Datum show(PG_FUNCTION_ARGS) { PG_RETURN_CSTRING(pstrdup("1")); }
"""
LIBRARIES = {"mine": 'SetConfigOption("work_mem", "77MB", PGC_USERSET, PGC_S_SESSION)',
             "by_sql": r'''SPI_connect(); SPI_execute("SELECT set_config('work_mem', '77MB', false)", true, 0); SPI_finish()'''}
FORMS = ["SELECT mine(1)", "SELECT ### 1", "SELECT #@# 1", "SELECT 1::int8::mood IS NULL", "SELECT '1'::tag", "SELECT m FROM moods ORDER BY m", "INSERT INTO indexed VALUES (1)"]


def steps(db):
    headers = subprocess.check_output([pg_bin() / "pg_config", "--includedir-server"], text=True).strip()
    (db.shared / "xlocale.h").write_text("#include <locale.h>")  # the server may have been built with an older C library
    for name, change in LIBRARIES.items():
        subprocess.run(["cc", "-shared", "-fPIC", "-I", headers, "-I", db.shared, "-o", db.shared / f"{name}.so", "-x", "c", "-"],
                       input=SOURCE.replace("CHANGE", change), text=True, check=True)
        db.setup(f"CREATE FUNCTION {name}(int) RETURNS int IMMUTABLE LANGUAGE c AS '{db.shared / name}', 'tune'")
    tune = f"IMMUTABLE STRICT LANGUAGE c AS '{db.shared}/mine.so', 'tune'"
    harmless = shutil.copy(db.once("SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'") + "/citext.so", db.shared / "harmless.so")
    db.setup("CREATE OPERATOR ### (rightarg = int, function = mine)", "CREATE OPERATOR #@# (rightarg = int, function = by_sql)",
             "CREATE TYPE mood AS ENUM ()", f"CREATE FUNCTION mood(int8) RETURNS mood {tune}", "CREATE CAST (int8 AS mood) WITH FUNCTION mood",
             "CREATE TYPE tag", f"CREATE FUNCTION tag_in(cstring) RETURNS tag {tune}", f"CREATE FUNCTION tag_out(tag) RETURNS cstring {tune.replace('tune', 'show')}",
             "CREATE TYPE tag (input = tag_in, output = tag_out, like = int4)",
             "CREATE TYPE level AS ENUM ('a', 'b')", f"CREATE FUNCTION compare(level, level) RETURNS int {tune}",
             "CREATE FUNCTION less(level, level) RETURNS bool IMMUTABLE LANGUAGE internal AS 'enum_lt'", "CREATE OPERATOR <<< (leftarg = level, rightarg = level, function = less)",
             "CREATE FUNCTION same(level, level) RETURNS bool IMMUTABLE LANGUAGE internal AS 'enum_eq'", "CREATE OPERATOR === (leftarg = level, rightarg = level, function = same)",
             "CREATE OPERATOR CLASS levels DEFAULT FOR TYPE level USING btree AS OPERATOR 1 <<<, OPERATOR 3 ===, FUNCTION 1 compare(level, level)",
             "CREATE TABLE moods AS SELECT unnest(enum_range(NULL::level)) m",
             f"CREATE FUNCTION no_keys(int, internal) RETURNS internal {tune.replace('tune', 'no_keys')}",
             "CREATE OPERATOR CLASS keys FOR TYPE int USING gin AS FUNCTION 1 btint4cmp(int, int), FUNCTION 2 no_keys(int, internal),"
             " FUNCTION 3 ginqueryarrayextract, FUNCTION 4 ginarrayconsistent",
             "CREATE TABLE indexed (n int)", "CREATE INDEX ON indexed USING gin (n keys)",
             "CREATE EXTENSION citext", f"UPDATE pg_proc SET probin = '{harmless}' WHERE probin LIKE '%citext'", "CREATE TABLE users AS SELECT 'a@b'::citext mail, 1 n")
    wrong = {}
    for form in FORMS:
        with db.connect() as session:
            session.execute(form)
            if (got := db.everywhere(session, "SHOW work_mem")) != {"77MB"}:
                wrong[form] = got
    assert not wrong, f"in place of 77MB: {wrong}"
    if not db.direct:
        session, primary = db.connect(), db.primary()
        assert within(PATIENCE, lambda: value(session, "SELECT current_setting('holdfast.node') FROM users WHERE mail = 'A@B' AND n = 1") != primary), "no read ran on a replica"


case(steps, direct=True)
