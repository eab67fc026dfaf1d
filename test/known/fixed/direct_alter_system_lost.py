"""An ALTER SYSTEM that has succeeded on a direct connection survives a failover.

Steps: freeze the primary's agent, as the loss of its host would a moment later. Run ALTER SYSTEM straight on the
server, and kill that. Ask the new primary for the setting.
Expected: the new value, if the statement has succeeded. With the agent running it must succeed, and survive a crash that follows at once.
Before: the old one. The server answered before any agent had heard of the change.
"""

from lib import ask, case, failed, need, within


def survives(db, primary, value):
    db.crash(primary)
    need(db.writes_within(30, f"CREATE TABLE t{value} ()") is None, "no primary served within 30 s of the crash")
    session = db.connect()
    return within(3, lambda: ask(session, f"SELECT count(*) FROM pg_file_settings WHERE setting = '{value}'") == 1)


def steps(db):
    primary, server = db.primary(), db.server()
    answer = ask(server, "ALTER SYSTEM SET work_mem = '66MB'")
    db.freeze([db.nodes[primary]["agent_pid"]])
    assert not failed(answer), f"on a healthy cluster the statement got {answer}"
    late = ask(server, "ALTER SYSTEM SET maintenance_work_mem = '77MB'")
    assert survives(db, primary, "66MB"), "the new primary lacks the value that was set while the agent ran"
    if not failed(late):
        assert ask(db.connect(), "SELECT count(*) FROM pg_file_settings WHERE setting = '77MB'") == 1, "the new primary lacks the value that was set after that"


case(steps)
