"""A session keeps a custom setting that C code has made and no text names, or gets an error. No other session finds it.

Steps: a C trigger and a stable C function, both of unknown libraries, make a setting whose name is in a row.
The session reads it by a computed name, and by a view that is made afterwards. Then others read it.
Expected: the value, or a refusal. The others get NULL.
Before: the session gets NULL or '', and others may get ''.
Versions: 15 and 18
"""

import shutil

from lib import case, refused

FORMS = {"app.by_trigger": "INSERT INTO t VALUES (0)", "app.by_function": "SELECT * FROM pivot('SELECT ''a'', ''b'', v FROM maker WHERE n = 1')"}


def steps(db):
    libraries = db.once("SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'")
    checks, tables = (shutil.copy(f"{libraries}/{name}.so", db.shared / f"my_{name}.so") for name in ("refint", "tablefunc"))
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE names (n int, name text)",
             *(f"INSERT INTO names VALUES ({n}, '{name}')" for n, name in enumerate(FORMS)),
             "CREATE VIEW maker AS SELECT n, v FROM names, LATERAL (SELECT set_config(name, 'made', false) OFFSET 0) made (v) WHERE v > ''",
             f"CREATE FUNCTION verify() RETURNS trigger LANGUAGE c AS '{checks}', 'check_primary_key'",
             "CREATE TRIGGER verify AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION verify('n', 'maker', 'n')",
             f"CREATE FUNCTION pivot(text) RETURNS TABLE (a text, b text) STABLE LANGUAGE c AS '{tables}', 'crosstab'")
    for n, (name, sql) in enumerate(FORMS.items()):
        session = db.connect()
        session.execute(sql)
        got = db.everywhere(session, f"SELECT current_setting(name, true) FROM names WHERE n = {n}")
        db.setup(f"CREATE VIEW later{n} AS SELECT current_setting('{name}', true)")
        got |= db.everywhere(session, f"TABLE later{n}")
        assert all(answer == "made" or refused(answer) for answer in got), f"for {name}, the session got {got}"
        got = db.strangers(f"TABLE later{n}")
        assert all(answer is None or getattr(answer, "code", None) == "40001" for answer in got), f"for {name}, others got {got}"


case(steps, direct=True)
