"""A setting that a session has never made is NULL, also if it both sets and reads settings by computed names.

Steps: other sessions set app.a and app.b for one transaction, by computed names. A new one sets only app.a, and reads both by computed names.
Expected: NULL for app.b, as directly.
Before: ''. The proxy saw neither the names that were set nor those that were read.
"""

from lib import ask, case

SET = "SELECT count(set_config('app.' || name, 'on', true)) FROM unnest('{%s}'::text[]) name"


def steps(db):
    db.strangers(SET % "a,b")
    client = db.connect()
    client.execute("BEGIN")
    client.execute(SET % "a")
    answer = ask(client, "SELECT count(current_setting('app.' || name, true)) FROM unnest('{a,b}'::text[]) name")
    assert answer == 1, f"{answer} of two settings are not NULL"


case(steps, direct=True)
