"""An ALTER SYSTEM that has succeeded beside another survives a failover, also on a primary with no gate.

Steps: a role that may run one tries each server. A proxy's client sends such a statement, and its backend is slow. The primary's agent freezes, as the loss
of its host would have it a moment later. That role runs another through the other proxy, and the server is killed.
Expected: the servers refuse the role, and its statement fails or the new primary has its value.
Versions: 15 and 18
"""

from pathlib import Path

from lib import ask, background, case, failed, need, value, wait_for, within, without_gate


def steps(db):
    wait_for(db.could_switch_over, "the standbys are not ready")
    primary, server, client = db.primary(), db.server(), db.connect()
    second = db.connect(proxy=1, **db.shut_out("tuner", "ALTER SYSTEM ON PARAMETER work_mem"))
    bar = Path(db.nodes[primary]["data_dir"], "postgresql.auto.conf.tmp")
    wait_for(bar.exists, "direct statements are not barred")
    client.execute("SELECT pg_advisory_lock(42)")  # which ties it to one backend
    db.freeze([value(server, "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 42")])
    background(ask, client, "ALTER SYSTEM SET temp_buffers = '55MB'")
    wait_for(lambda: not bar.exists(), "the bar on direct statements was not lifted")
    db.freeze([db.nodes[primary]["agent_pid"]])
    answer = background(ask, second, "ALTER SYSTEM SET work_mem = '77MB'")
    within(0.3, answer.done)
    db.crash(primary)
    need(db.writes_within(30, "CREATE TABLE IF NOT EXISTS t ()") is None, "no primary served within 30 s of the crash")
    assert failed(answer.result()) or within(3, lambda: db.once("SELECT count(*) FROM pg_file_settings WHERE setting = '77MB'") == 1), \
        "the statement succeeded, and the new primary lacks its value"


without_gate()
case(steps, hba=[])
