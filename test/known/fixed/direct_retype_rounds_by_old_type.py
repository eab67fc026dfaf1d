"""A %TYPE variable has its column's new type as soon as a direct connection has changed it.

Steps: a client calls a function whose variable has the type of a column, and leaves. A direct connection gives the column one more decimal place.
A session that has never called the function does so at once. This is tried ten times. With CONTROL=1 the change goes through a proxy.
Expected: the value is rounded to the new number of places, as directly, or the call is refused.
Before: it is rounded to the old one, by what the backend compiled for the first client.
"""

import os

from lib import ask, case, failed

CALL = "SELECT price(1.111111111111)::text WHERE pg_current_xact_id() IS NOT NULL"  # on the primary


def steps(db):
    db.setup("CREATE TABLE prices (n numeric(20, 0))",
             "CREATE FUNCTION price(x numeric) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE v prices.n%TYPE := x; BEGIN RETURN v; END $$")
    migration = db.connect() if os.environ.get("CONTROL") else db.server()
    for places in range(1, 11):
        db.setup(CALL)
        with db.connect() as session:
            migration.execute(f"ALTER TABLE prices ALTER n TYPE numeric(20, {places})")
            answer = ask(session, CALL)
        assert failed(answer) or answer == "1." + "1" * places, f"a variable of numeric(20, {places}) holds {answer}"


case(steps, direct=True)
