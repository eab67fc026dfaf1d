"""A cancel request works through any proxy of the fleet (W6).

Steps: a client of one proxy runs an INSERT of 20 s. The other proxy is cut off from the node for 12 s,
and the client's cancel goes to that one, as behind a balancer. With CONTROL=1 it is not cut off.
Expected: 57014.
Today: the INSERT commits.
Cause: the proxy gives the cancel up after 10 s, and a CancelRequest has no reply that could say so.
It needs root and nftables, and works in a network namespace of its own.
"""

import os
import re

from lib import KeyedWire, background, case, failed, isolate, query, shell, value, wait_for, within


def steps(db):
    db.setup("CREATE TABLE t (v text)")
    db.setup("SELECT 1", proxy=1)
    wire, server = KeyedWire(db), db.server()
    answer = background(wire.ask, query("INSERT INTO t SELECT pg_sleep(20)::text"))
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "the INSERT did not start")
    if not os.environ.get("CONTROL"):
        ports = re.findall(rf":(\d+) +\S+ +users:.*?pid=(?:{'|'.join(map(str, db.proxy_pids(1)))}),", shell("ss -Htnp"))
        own = db.login(1)["port"]
        rules = f"tcp sport {{ {', '.join(set(ports) - {own})} }} drop; tcp dport != {own} tcp flags == syn drop;"
        shell(f"nft 'table ip cut {{ chain in {{ type filter hook input priority 0; {rules} }}; }}'")
    with wire.cancel(1):
        within(12, answer.done)
        shell("nft add table ip cut; nft delete table ip cut")
        assert failed(got := answer.result()) and got.code == "57014", f"the cancelled statement got {got}"


isolate("--net")
case(steps, replicas=0)
