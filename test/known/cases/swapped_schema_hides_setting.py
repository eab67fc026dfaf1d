"""A setting that a view makes is the session's, also just after a direct connection has swapped two schemas.

Steps: the schemas `live` and `staged` each have a view v, and only staged.v changes work_mem. A direct connection
swaps their names, and a client reads live.v at once. Its backends are then ended, and it asks for work_mem.
Expected: the view's value, as directly.
Today: the setting is gone. No backend tells of a renamed schema, so for about 0.1 s the proxy goes by the old view.
"""

import time

from lib import ask, case, need, value

SWAP = "ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA staged RENAME TO live"


def steps(db):
    db.setup("CREATE SCHEMA live", "CREATE SCHEMA staged", "CREATE VIEW live.v AS SELECT 'old' AS a",
             "CREATE VIEW staged.v AS SELECT set_config('work_mem', '77MB', false) AS a")
    user = db.role("web")
    db.setup("GRANT USAGE ON SCHEMA live, staged TO web", "GRANT SELECT ON live.v, staged.v TO web")
    app, deploy = db.connect(**user), db.server()
    for _ in range(3):
        time.sleep(1)
        ask(app, "BEGIN; TABLE live.v; COMMIT")
    value(deploy, SWAP)
    ask(app, "BEGIN")
    need(ask(app, "TABLE live.v") == "77MB", "the new view did not run")
    ask(app, "COMMIT")
    value(deploy, "SELECT count(pg_terminate_backend(pid, 5000)) FROM pg_stat_activity WHERE usename = 'web'")
    kept = ask(app, "SHOW work_mem")
    assert kept == "77MB", f"the session has a work_mem of {kept}"


case(steps)
