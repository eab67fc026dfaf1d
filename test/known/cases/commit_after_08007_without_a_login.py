"""A client that has had 08007 can look whether its statement took effect.

Steps: a role has used up its CONNECTION LIMIT, and its write waits for a row's lock. The only node's agent is stopped. The write gets 08007, and then the lock is freed.
With CONTROL=1 the role has no limit.
Expected: nothing is stored.
Today: the write commits after its 08007.
Cause: the proxy can neither ask the agent to end the backend, nor log in to do it (internal/proxy/relay/unfenced.go).
"""

import os

from lib import Wire, case, failed, need, query, value, wait_for

RUNNING = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'caller' AND state = 'active'"


def steps(db):
    db.setup("CREATE TABLE gate AS SELECT 1 AS n", "CREATE TABLE t (n int)", "GRANT ALL ON gate, t TO PUBLIC")
    holder, server = db.server(), db.server()
    client = Wire(db.connect(**db.role("caller", "" if os.environ.get("CONTROL") else "CONNECTION LIMIT 1")))
    holder.execute("BEGIN; SELECT FROM gate FOR UPDATE")
    client.send(query("INSERT INTO t SELECT n FROM gate FOR SHARE"))
    wait_for(lambda: value(server, RUNNING + " AND wait_event_type = 'Lock'"), "the write did not wait")
    db.freeze([db.nodes[db.primary()]["agent_pid"]])
    need(failed(answer := client.reply()) and answer.code == "08007", f"the write got {answer}")
    holder.execute("ROLLBACK")
    wait_for(lambda: not value(server, RUNNING), "the write did not end")
    assert value(server, "SELECT count(*) FROM t") == 0, "the write has committed after its 08007"


case(steps, replicas=0)
