"""A setting that a cast makes is the session's, also just after a direct connection has created the cast.

Steps: a direct connection creates a cast whose function, which is older, changes work_mem. A client uses the cast at
once. Its backends are then ended, and it asks for work_mem.
Expected: the function's value, as directly.
Today: the setting is gone. No backend tells of a new cast, so for about 0.1 s the proxy goes by the old ones.
"""

import time

from lib import ask, case, need, value

READ = "SELECT m::text FROM t"


def steps(db):
    user = db.role("web")
    db.setup("CREATE TYPE mood AS ENUM ('calm')", "CREATE TABLE t AS SELECT 'calm'::mood AS m", "GRANT SELECT ON t TO web",
             "CREATE FUNCTION tune(mood) RETURNS text LANGUAGE sql AS $$ SELECT set_config('work_mem', '77MB', false) $$")
    deploy = db.server()
    for _ in range(3):  # the agent may happen to look in between
        app = db.connect(**user)
        for _ in range(3):
            time.sleep(0.7)
            ask(app, f"BEGIN; {READ}; COMMIT")
        ask(app, "BEGIN; SELECT FROM t")
        value(deploy, "CREATE CAST (mood AS text) WITH FUNCTION tune(mood)")
        need(ask(app, READ) == "77MB", "the new cast did not run")
        ask(app, "COMMIT")
        value(deploy, "SELECT count(pg_terminate_backend(pid, 5000)) FROM pg_stat_activity WHERE usename = 'web'")
        time.sleep(0.5)
        kept = ask(app, "SHOW work_mem")
        assert kept == "77MB", f"the session has a work_mem of {kept}"
        value(deploy, "DROP CAST (mood AS text)")


case(steps)
