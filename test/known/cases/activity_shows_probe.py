"""pg_stat_activity shows the last statement of a session that is idle in a transaction.

Steps: a session begins, updates a row and goes idle. An operator looks at its query, as when hunting a blocker,
and terminates the sessions that are idle in a transaction after such an UPDATE.
Expected: the query is the UPDATE, and the session is terminated, as directly.
Today: the query is one of the proxy's own, so nobody is terminated.
Cause: the check of relay/stirs.go (or the question for the xid) is the backend's last statement, and the stand-in
for pg_stat_activity (probe/sessions.go) passes the backend's query on. docs/pids.md does not list this.
"""

import time

from lib import case, value

UPDATE = "UPDATE jobs SET id = 2"


def steps(db):
    db.setup("CREATE TABLE jobs AS SELECT 1 AS id")
    app, operator = db.connect(), db.connect(proxy=1)
    value(app, "BEGIN")
    value(app, UPDATE)
    time.sleep(0.5)
    shown = value(operator, f"SELECT query FROM pg_stat_activity WHERE pid = {app.info.backend_pid}")
    ended = value(operator, "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity"
                            " WHERE state = 'idle in transaction' AND query LIKE 'UPDATE jobs%'")
    assert (shown, ended) == (UPDATE, 1), f"the query is {shown[:60]!r}, and {ended} sessions were terminated"


case(steps, direct=True)
