"""A custom setting that a session has never made is NULL, also after a statement that failed before it could make it.

Steps: other sessions use app.tenant on every backend. A new session reads in a block, and then runs SELECT enter('b'), 1/0,
which fails while it is planned. It rolls back and reads the setting.
Expected: NULL, as directly, or 55000 for the first such session. The next gets NULL, and after RESET both get the empty string.
Before: ''. The rollback leaves a backend that knew the name in the same state whether or not the function ran, and a block that has been answered is not moved for that.
"""

from lib import ask, case, failed, need


def steps(db):
    db.setup("CREATE FUNCTION enter(tenant text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.tenant', tenant, false); END $$")
    for first in True, False:
        db.strangers("SELECT enter('a')")
        client = db.connect()
        client.execute("BEGIN")
        client.execute("SELECT 1")
        need(failed(ask(client, "SELECT enter('b'), 1/0")), "the statement did not fail")
        client.execute("ROLLBACK")
        answer = ask(client, "SELECT current_setting('app.tenant', true)")
        assert answer is None or first and answer.startswith("55000"), f"the setting reads {answer!r}"
        client.execute("RESET app.tenant")
        answer = ask(client, "SELECT current_setting('app.tenant', true)")
        assert answer == "", f"after RESET the setting reads {answer!r}"


case(steps, direct=True)
