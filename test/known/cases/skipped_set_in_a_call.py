"""A custom setting that a session has never made is NULL, also after a procedure or a cursor that could have made it.

Steps: other sessions use app.tenant on every backend. One new session calls a procedure that commits, and sets it only if asked to.
Another fetches such a function from a cursor. Neither asks, and both then read the setting.
Expected: NULL, as directly.
Today: ''. The proxy's marker lasts only for one statement within one transaction.
"""

from lib import ask, case

MAYBE = "IF tenant IS NOT NULL THEN PERFORM set_config('app.tenant', tenant, false); END IF"


def steps(db):
    db.setup(f"CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {MAYBE}; END $$",
             f"CREATE PROCEDURE visit(tenant text) LANGUAGE plpgsql AS $$ BEGIN {MAYBE}; COMMIT; END $$")
    answers = []
    for statements in ["CALL visit(NULL)"], ["BEGIN", "DECLARE c CURSOR FOR SELECT enter(NULL)", "FETCH c", "COMMIT"]:
        db.strangers("SELECT enter('a')")
        client = db.connect()
        for sql in statements:
            client.execute(sql)
        answers.append(ask(client, "SELECT current_setting('app.tenant', true)"))
    assert answers == [None, None], f"after the procedure and the cursor, the setting reads {answers}"


case(steps, direct=True)
