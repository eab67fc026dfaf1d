"""A custom setting's value from the startup packet stands in no statement's text, as directly.

Steps: a session with such a value is pinned by a temporary table, and the server logs statements without their parameters. It begins a block with RESET. With CONTROL=1 it is not pinned.
Expected: no logged statement has the value.
Cause: Restoration.setAgain (internal/proxy/relay/startup/restore.go) used SET, since set_config would take the block's snapshot too early.
"""

import os

from lib import case, need


def steps(db):
    client = db.connect(options="-c app.key=sesame")
    if not os.environ.get("CONTROL"):
        client.execute("CREATE TEMP TABLE mine ()")
    for sql in ["BEGIN", "RESET app.key", "SELECT pg_current_xact_id()", "COMMIT"]:
        client.execute(sql)
    logged = [line for log in db.dir.rglob("*.log") for line in log.read_text(errors="replace").splitlines()]
    need(any("RESET app.key" in line for line in logged), "the RESET was not logged")
    shown = [line for line in logged if "sesame" in line]
    assert not shown, f"the server has logged: {shown[0]}"


case(steps, settings={"log_statement": "all", "log_parameter_max_length": "0"})
