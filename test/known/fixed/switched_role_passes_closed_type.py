"""A role that a function switches to does not get another session's right to use a variable's type (P5).

Steps: f declares a variable of a type in the schema priv, and a superuser calls it. Then a session calls it through a SECURITY DEFINER function whose owner lacks USAGE there.
Expected: 42501, as directly.
Before: the call succeeded. So did one of a function that has namesakes, if they declare types of one name in several schemas.
Cause: PL/pgSQL looks a type up once for the life of a backend, and CheckSchemaRights (relay/reuse/schemarights.go) asked only for the statement's own role.
"""

from lib import case


def steps(db):
    db.setup("CREATE ROLE rb", "CREATE SCHEMA priv", "CREATE TABLE priv.t (id int)",
             "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'DECLARE v priv.t; BEGIN RETURN 1; END'",
             "CREATE FUNCTION as_rb() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT f()'", "ALTER FUNCTION as_rb OWNER TO rb")
    for _ in range(5):
        db.strangers("SELECT f(), txid_current()")
        got = db.once("SELECT as_rb(), txid_current()")
        assert getattr(got, "code", got) == "42501", f"the call gave {got}"


case(steps, direct=True)
