"""An ALTER SYSTEM that has succeeded on a direct connection survives a failover, also where the log's gate cannot work.

Steps: on such a host, freeze the primary's agent, as the loss of its host would a moment later. Run ALTER SYSTEM
straight on the server, and kill that. With CONTROL=1 the server has its gate.
Expected: the new primary has the value, if the statement has succeeded.
Today: it has the old one.
"""

import os

from lib import ask, case, failed, need, within, without_gate


def steps(db):
    primary, server = db.primary(), db.server()
    db.freeze([db.nodes[primary]["agent_pid"]])
    answer = ask(server, "ALTER SYSTEM SET work_mem = '77MB'")
    db.crash(primary)
    need(db.writes_within(30, "CREATE TABLE IF NOT EXISTS t ()") is None, "no primary served within 30 s of the crash")
    kept = within(3, lambda: db.once("SELECT count(*) FROM pg_file_settings WHERE setting = '77MB'") == 1)
    assert failed(answer) or kept, "the statement succeeded, and the new primary lacks its value"


if not os.environ.get("CONTROL"):
    without_gate()
case(steps)
