"""A custom setting that a session has never made is NULL, also after code that could have made it.

Steps: other sessions use app.tenant on every backend. A new session calls a function that sets it only if asked to,
does not ask, and reads the setting.
Expected: NULL, as directly.
Today: ''.
"""

from lib import ask, case


def steps(db):
    db.setup("""CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS $$
                BEGIN IF tenant IS NOT NULL THEN PERFORM set_config('app.tenant', tenant, false); END IF; END $$""")
    db.strangers("SELECT enter('a')")
    client = db.connect()
    client.execute("SELECT enter(NULL)")
    answer = ask(client, "SELECT current_setting('app.tenant', true)")
    assert answer is None, f"the setting reads {answer!r}"


case(steps, direct=True)
