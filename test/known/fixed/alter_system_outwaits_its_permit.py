"""A primary with no gate takes an ALTER SYSTEM through a proxy (server-settings.md).

Steps: bind the statement and flush. Execute it once the agent bars direct statements.
Expected: it succeeds.
Before the fix: it got 42501, and changed nothing.
Cause: the proxy asked for its permit at Bind (internal/proxy/relay/altersystem.go), and that lasts 5 s.
"""

import select
from pathlib import Path

from lib import SYNC, Wire, bind, case, execute, message, need, parse, wait_for, without_gate


def steps(db):
    client, bar = Wire(db.connect()), Path(db.nodes[db.primary()]["data_dir"], "postgresql.auto.conf.tmp")
    client.send(parse("ALTER SYSTEM SET work_mem = '7MB'"), bind(), message(b"H"))
    need(select.select([client.socket], [], [], 45)[0], "the Bind was not answered")
    wait_for(bar.exists, "direct statements are not barred")
    answer = client.ask(execute(), SYNC)
    assert answer == "ALTER SYSTEM", f"the statement got: {answer}"


without_gate()
case(steps)
