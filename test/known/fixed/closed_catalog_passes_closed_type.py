"""Where pg_proc is closed to users, no role gets another session's right to use a variable's type (P5).

Steps: PUBLIC may not read pg_proc. Functions declare variables of types in closed schemas, and a superuser calls them. Then a role without USAGE
there calls them: as a SECURITY DEFINER function's owner, as one of two namesakes, and by a trigger. A role that has USAGE calls its own, after a write.
Expected: 42501 for the former and no error for the latter, as directly.
Cause: PL/pgSQL looks a type up once for the life of a backend, and without pg_proc CheckSchemaRights (relay/reuse/schemarights.go) asked only for the statement's own role.
"""

from lib import ask, case


def declaring(name, schema, returns="int", result="1"):
    return f"CREATE FUNCTION {name}() RETURNS {returns} LANGUAGE plpgsql AS 'DECLARE v {schema}.t; BEGIN RETURN {result}; END'"


def steps(db):
    db.setup("REVOKE SELECT ON pg_proc, pg_depend FROM PUBLIC", "CREATE ROLE rb", "CREATE SCHEMA priv", "CREATE SCHEMA own AUTHORIZATION rb",
             "CREATE TABLE priv.t (id int)", "CREATE TABLE own.t (id int)", "CREATE TABLE open (id int)", "GRANT ALL ON open TO rb",
             declaring("f", "priv"), declaring("twin", "priv"), declaring("own.twin", "own"), declaring("priv.each", "priv"), declaring("own.each", "own"),
             declaring("priv.fire", "priv", "trigger", "NEW"), declaring("own.fire", "own", "trigger", "NEW"),
             "CREATE TRIGGER fire BEFORE INSERT ON open FOR EACH ROW EXECUTE FUNCTION priv.fire()",
             "CREATE FUNCTION as_rb() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT f()'", "ALTER FUNCTION as_rb OWNER TO rb",
             "CREATE FUNCTION own_as_rb() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT own.each()'", "ALTER FUNCTION own_as_rb OWNER TO rb")
    twin, insert, as_rb = "SELECT twin(), txid_current()", "INSERT INTO open VALUES (1)", {"options": "-c role=rb"}
    for first, then, login in [("SELECT f(), txid_current()", "SELECT as_rb(), txid_current()", {}), (twin, twin, as_rb), (insert, insert, as_rb)]:
        for _ in range(2):
            db.strangers(first)
            got = db.once(then, **login)
            assert getattr(got, "code", got) == "42501", f"{then} gave {got}"
    for allowed in "SELECT own.each()", "SELECT own_as_rb()":
        db.strangers(allowed)
        with db.connect(**as_rb) as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT txid_current()")
            got = ask(session, allowed)
            assert got == 1, f"{allowed} gave {got}"


case(steps)
