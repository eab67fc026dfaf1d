"""A setting that a C trigger has made is unset for the next session, also by a computed name (P5).

Steps: a C trigger of an unknown library sets audit.n1. Another session reads 'audit.n' || n.
Expected: it gets NULL, as directly.
Before: it got ''.
Cause: a backend never forgets a custom setting's name, and no SQL lists those names.
"""

from lib import case, shutil


def steps(db):
    library = shutil.copy(db.once("SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'") + "/refint.so", db.shared / "mine.so")
    db.setup(f"CREATE FUNCTION look() RETURNS trigger LANGUAGE c AS '{library}', 'check_primary_key'",
             "CREATE VIEW keys AS SELECT 1 AS id FROM set_config('audit.n1', 'x', false)", "CREATE TABLE t (id int)",
             "CREATE TRIGGER look AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION look(id, keys, id)")
    for _ in range(5):
        db.setup("INSERT INTO t VALUES (1)")
        got = db.once("SELECT current_setting('audit.n' || n, true) FROM generate_series(1, 1) n, txid_current()")
        assert got is None, f"the next session got {got!r}"


case(steps, direct=True)
