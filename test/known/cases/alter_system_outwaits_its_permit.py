"""A primary with no gate takes an ALTER SYSTEM through a proxy (operations.md, Server settings).

Steps: bind the statement and flush. Execute it once the agent has barred direct statements again. With CONTROL=1 it is executed at once.
Expected: it succeeds.
Today: it gets 42501, and changes nothing.
Cause: the proxy asks for its permit once, at Bind (internal/relay/altersystem.go), and that lasts 5 s.
"""

import os
import select
from pathlib import Path

from lib import SYNC, Wire, bind, case, execute, message, need, parse, within, without_gate


def steps(db):
    client, bar = Wire(db.connect()), Path(db.nodes[db.primary()]["data_dir"], "postgresql.auto.conf.tmp")
    client.send(parse("ALTER SYSTEM SET work_mem = '7MB'"), bind(), message(b"H"))
    need(select.select([client.socket], [], [], 45)[0], "the Bind was not answered")
    if not os.environ.get("CONTROL"):
        within(45, bar.exists)
    answer = client.ask(execute(), SYNC)
    assert answer == "ALTER SYSTEM", f"the statement got: {answer}"


without_gate()
case(steps)
