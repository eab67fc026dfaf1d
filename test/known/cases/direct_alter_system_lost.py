"""An ALTER SYSTEM that has succeeded on a direct connection survives a failover.

Steps: freeze the primary's agent, as the loss of its host would a moment later. Run ALTER SYSTEM straight on the
server, and kill that. Ask the new primary for the setting.
Expected: the new value.
Today: the old one. The server answers before any agent has heard of the change.
"""

from lib import ask, case, need, within


def steps(db):
    primary = db.primary()
    server, agent = db.server(), [db.nodes[primary]["agent_pid"]]
    db.freeze(agent)
    server.execute("ALTER SYSTEM SET work_mem = '77MB'")
    db.crash(primary)
    need(db.writes_within(30, "CREATE TABLE t ()") is None, "no primary served within 30 s of the crash")
    session = db.connect()
    kept = within(3, lambda: ask(session, "SELECT count(*) FROM pg_file_settings WHERE setting = '77MB'") == 1)
    assert kept, f"the new primary has work_mem = {ask(session, 'SHOW work_mem')}"


case(steps)
