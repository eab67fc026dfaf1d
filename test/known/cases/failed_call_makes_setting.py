"""A custom setting that a session has never made is NULL, also after a statement that failed before it could make it.

Steps: other sessions use app.tenant on every backend. A new session runs SELECT enter('b'), 1/0, which fails while it is planned, and reads the setting.
Expected: NULL, as directly.
Today: ''. The rollback leaves a backend that knew the name in the same state whether or not the function ran.
"""

from lib import ask, case, failed, need


def steps(db):
    db.setup("CREATE FUNCTION enter(tenant text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.tenant', tenant, false); END $$")
    db.strangers("SELECT enter('a')")
    client = db.connect()
    need(failed(ask(client, "SELECT enter('b'), 1/0")), "the statement did not fail")
    answer = ask(client, "SELECT current_setting('app.tenant', true)")
    assert answer is None, f"the setting reads {answer!r}"


case(steps, direct=True)
