"""A role does not get another session's right to use a schema (P5).

Steps: functions name a schema as U&"priv", or in a variable's type. A role that has USAGE on it calls each, and then one that has not.
Expected: the second gets 42501, as directly.
Before: its calls succeeded.
Cause: the analysis did not read that spelling, and DISCARD PLANS does not make PL/pgSQL look a variable's type up again.
"""

from lib import ask, case


def steps(db):
    db.setup("CREATE ROLE ra", "CREATE ROLE rb", "CREATE SCHEMA priv", "GRANT USAGE ON SCHEMA priv TO ra",
             "CREATE TABLE priv.t (id int)", "GRANT SELECT ON priv.t TO public")
    for i, body in enumerate(['BEGIN PERFORM FROM U&"priv".t;', "DECLARE v priv.t; BEGIN"]):
        db.setup(f"CREATE FUNCTION f{i}() RETURNS int LANGUAGE plpgsql AS $$ {body} RETURN 1; END $$")
        for role, want in [("ra", 1), ("rb", "42501")] * 4:
            with db.connect() as session:
                session.execute(f"SET ROLE {role}")
                got = ask(session, f"SELECT f{i}(), txid_current()")
                assert getattr(got, "code", got) == want, f"{role} got {got} from {body}"


case(steps, direct=True)
