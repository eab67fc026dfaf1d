"""An ALTER SYSTEM that has succeeded on a direct connection survives a failover, also where the log's gate cannot work.

Steps: on such a host, freeze the primary's agent, as the loss of its host would a moment later. Run ALTER SYSTEM
straight on the server, and kill that. With CONTROL=1 the server has its gate.
Expected: the new primary has the value, if the statement has succeeded. A proxy's statements succeed under both protocols, before and after.
Before: it had the old one.
"""

import os

from lib import ask, case, failed, need, wait_for, within, without_gate


def alter_through_a_proxy(db, size):
    client = db.connect()
    client.execute(f"ALTER SYSTEM SET temp_buffers = '{size}'")
    result = client.pgconn.exec_params(f"ALTER SYSTEM SET maintenance_work_mem = '{size}'".encode(), [])
    assert result.command_status == b"ALTER SYSTEM", result.error_message


def steps(db):
    alter_through_a_proxy(db, "55MB")
    wait_for(db.could_switch_over, "the standbys are not ready")
    primary, server = db.primary(), db.server()
    db.freeze([db.nodes[primary]["agent_pid"]])
    answer = ask(server, "ALTER SYSTEM SET work_mem = '77MB'")
    db.crash(primary)
    need(db.writes_within(30, "CREATE TABLE IF NOT EXISTS t ()") is None, "no primary served within 30 s of the crash")
    kept = not failed(answer) and within(3, lambda: db.once("SELECT count(*) FROM pg_file_settings WHERE setting = '77MB'") == 1)
    assert failed(answer) or kept, "the statement succeeded, and the new primary lacks its value"
    assert db.once("SELECT count(*) FROM pg_file_settings WHERE setting = '55MB'") == 2, "the new primary lacks a proxy's values"
    assert os.environ.get("CONTROL") or failed(ask(db.server(), "ALTER SYSTEM SET work_mem = '78MB'")), "the new primary takes a direct statement"
    alter_through_a_proxy(db, "56MB")


if not os.environ.get("CONTROL"):
    without_gate()
case(steps)
