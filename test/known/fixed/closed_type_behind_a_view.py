"""A role gets no other's right to use a variable's type where it reaches a tenant's trigger through an open view (P5).

Steps: two schemas each have a trigger function with a variable of their own type. A view in public leads to the table of the first, which a role may not use.
A superuser inserts through the view, and then the role does.
Expected: 42501, as directly.
Before: the row is stored.
Cause: among namesakes, a role was taken to reach only a function whose own schema, or that of its trigger's table, it may use.
"""

from lib import case

INSERT = "INSERT INTO open VALUES (1)"


def steps(db):
    for schema in "priv", "own":
        db.setup(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int)",
                 f"CREATE FUNCTION {schema}.fire() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE v {schema}.t; BEGIN RETURN NEW; END'",
                 f"CREATE TRIGGER fire BEFORE INSERT ON {schema}.t FOR EACH ROW EXECUTE FUNCTION {schema}.fire()")
    db.setup("CREATE ROLE rb; GRANT USAGE ON SCHEMA own TO rb; GRANT ALL ON own.t TO rb", "CREATE VIEW open AS TABLE priv.t; GRANT ALL ON open TO rb")
    for sql in INSERT, f"WITH own AS (INSERT INTO own.t VALUES (1)) {INSERT}":
        db.strangers(sql)
        got = db.once(sql, options="-c role=rb")
        assert getattr(got, "code", got) == "42501", f"{sql} gave {got}"


case(steps, direct=True, replicas=0)
