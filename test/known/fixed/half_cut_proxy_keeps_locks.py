"""The locks of a proxy that can no longer reach the primary's server stop holding up others.

Steps: a block on one proxy updates a row. That proxy's packets to its backends are then lost, while its link to the agent lives.
Its client leaves. A client of the other proxy updates the row. With CONTROL=1 no packet is lost.
Expected: that client waits for about 3 s, as when a proxy is cut off altogether.
Before: it waited for over 10 s, since the agent ended a proxy's transactions only once it had stopped hearing that proxy.
It needs root and nftables, and works in a network namespace of its own.
"""

import os
import re

from lib import ask, background, case, isolate, need, shell, value, within


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 AS n")
    holder, other = db.connect(), db.connect(proxy=1)
    server_port = value(db.server(), "SHOW port")
    holder.execute("BEGIN; UPDATE t SET n = 2")
    ports = re.findall(rf":(\d+) +\S+:{server_port} +users:.*?pid=(?:{'|'.join(map(str, db.proxy_pids()))}),", shell("ss -Htnp"))
    need(ports, "the proxy has no backend")
    if not os.environ.get("CONTROL"):
        shell(f"nft 'table ip cut {{ chain in {{ type filter hook input priority 0; tcp sport {{ {', '.join(ports)} }} drop; }}; }}'")
    holder.close()
    update = background(ask, other, "UPDATE t SET n = 3")
    assert within(10, update.done), "another proxy's client has waited 10 s for the row"
    need(update.result() == "UPDATE 1", update.result())


isolate("--net")
case(steps)
