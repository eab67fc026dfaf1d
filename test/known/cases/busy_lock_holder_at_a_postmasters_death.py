"""The holder of a session advisory lock goes on after the death of the postmaster (docs/session-state.md).

Steps: the servers' addresses are not on the loopback. A holder's backend is stopped, as if it were waiting for a core, and the holder sends a request.
The postmaster is killed. With CONTROL=1 the request is sent after the failover.
Expected: the request succeeds, and the session has its lock.
Today: it gets FATAL 08006.
Cause: the agent kills the backend with the request unread, which resets the connection. A reset may follow a lost FATAL, so noteHangUp (internal/relay/lifesigns.go) allows no claim.
"""

import os
import re
import subprocess

from lib import HOLDFAST, Hosts, Wire, case, isolate, kill_family, query, shell, value, wait_for

ADDRESS = "192.0.2.1"


def steps(db):
    db.stop()
    shell(f"ip address add {ADDRESS}/32 dev lo")
    for config in (db.dir / "conf").glob("*.toml"):
        config.write_text(re.sub(r"(?m)^(sql = .)127.0.0.1", rf"\g<1>{ADDRESS}", config.read_text()))
    Hosts(db).power_on(*db.nodes)
    db.cleanup.callback(kill_family, subprocess.Popen([HOLDFAST, "proxy", "--config", db.dir / "conf" / "proxy1.toml"], stderr=subprocess.DEVNULL))
    wait_for(lambda: db.could_switch_over() and db.once("SELECT 1") == 1, "the cluster did not start again")
    holder, control = Wire(db.connect()), os.environ.get("CONTROL")
    holder.ask(query("SELECT pg_advisory_lock(42)"))
    backend = value(db.server(host=ADDRESS, sslmode="prefer"), "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 42")
    db.freeze([backend])
    if not control:
        holder.send(query("SELECT 1"))
        wait_for(lambda: re.search(rf"(?m)^ESTAB +[1-9].*pid={backend},", shell("ss -Htnp")), "the request did not arrive")
    db.fail_over()
    got = holder.ask(query("SELECT 1")) if control else holder.reply()
    assert got == "1" and (got := holder.ask(query("SELECT pg_advisory_unlock(42)"))) == "t", f"the holder got {got!r}"


isolate("--net")
case(steps)
