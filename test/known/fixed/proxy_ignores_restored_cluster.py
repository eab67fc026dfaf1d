"""A running proxy serves a cluster that has been restored in place of its own.

Steps: take a base backup, and found a cluster on it. Switch over once. Then found a cluster on the same backup again, with the proxy running all the time.
Expected: the proxy serves it.
Before: it refused every client with 57P03 until it was restarted, and logged no reason. The second cluster has epoch 103, and the proxy has seen 104.
With CONTROL=1 there is no switchover.
"""

import os
import shutil
import signal
import subprocess

from lib import HOLDFAST, Hosts, case, need, send_signal, wait_for


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    db.base_backup()
    db.stop()
    hosts, file, data = Hosts(db), db.dir / "conf/db1.toml", db.shared / "data"
    file.write_text(file.read_text().replace("[agent]\n", f"[agent]\nadopt = true\ndata_dir = '{data}'\n"))
    proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", db.dir / "conf/proxy1.toml"], stderr=subprocess.DEVNULL)
    db.cleanup.callback(proxy.wait)
    db.cleanup.callback(proxy.terminate)

    def stop():
        send_signal(signal.SIGINT, [agent.pid for agent in hosts.agents.values() if agent.poll() is None])
        for agent in hosts.agents.values():
            agent.wait()

    def restore():
        stop()
        for folder in data, *(db.dir / node for node in db.nodes):
            shutil.rmtree(folder, ignore_errors=True)
        subprocess.run(["cp", "-a", db.shared / "backup", data], check=True)
        need(db.holdfast("adopt", "--replace").returncode == 0, "the command was refused")
        hosts.power_on(*db.nodes)
        wait_for(db.healthy, "the restored cluster did not open")
        return db.writes_within(12, "INSERT INTO t VALUES (1)")

    db.cleanup.callback(stop)
    need(not restore(), "the first restore is not served")
    if not os.environ.get("CONTROL"):
        wait_for(db.could_switch_over, "a standby cannot be promoted")
        need(db.holdfast("switchover").returncode == 0, "there was no switchover")
    error = restore()
    assert not error, f"the cluster is well in epoch {db.status()['epoch']}, and the proxy says {error}"


case(steps)
