"""A custom setting that a session has never made is NULL, also after code in a writing block that could have made it.

Steps: other sessions use app.tenant on every backend. A new session inserts in a block, calls a function with an exception handler
that sets it only if asked to, does not ask, commits, and reads the setting.
Expected: NULL, as directly, or 55000 for the first such session. The next gets NULL, and after RESET both get the empty string.
Before: ''. A handler may take a change back, so only a backend that never had the name can tell, and a block that has been answered is not moved for that.
"""

from lib import ask, case


def steps(db):
    db.setup("CREATE TABLE visits (id serial)", """CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS $$
                BEGIN IF tenant IS NOT NULL THEN PERFORM set_config('app.tenant', tenant, false); END IF;
                EXCEPTION WHEN others THEN NULL; END $$""")
    for first in True, False:
        db.strangers("SELECT enter('a')")
        client = db.connect()
        for sql in "BEGIN", "INSERT INTO visits DEFAULT VALUES RETURNING id", "SELECT enter(NULL)", "COMMIT":
            client.execute(sql)
        answer = ask(client, "SELECT current_setting('app.tenant', true)")
        assert answer is None or first and answer.startswith("55000"), f"the setting reads {answer!r}"
        client.execute("RESET app.tenant")
        answer = ask(client, "SELECT current_setting('app.tenant', true)")
        assert answer == "", f"after RESET the setting reads {answer!r}"


case(steps, direct=True)
