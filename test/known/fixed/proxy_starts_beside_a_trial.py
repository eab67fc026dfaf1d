"""A proxy that starts while its cluster is down does not serve a trial that answers at an address in its file.

Steps: take a base backup, and write 20 more rows. Remove db3, but leave its [[node]] in the proxy's file. Found a cluster of one on the backup
on that host, with the same secret. Start the proxy while db1 and db2 are off, and count the rows.
Expected: 20 rows, or an error.
Before: the proxy served the trial, which has none.
With CONTROL=1 the proxy's file does not list db3.
"""

import os
import shutil
import subprocess

from lib import HOLDFAST, Hosts, case, failed, need, wait_for, within


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    db.base_backup()
    db.setup("INSERT INTO t SELECT generate_series(1, 20)")
    need(db.primary() != "db3" and db.holdfast("member", "remove", "db3").returncode == 0, "db3 was not removed")
    db.stop()  # from here on, each process is run by itself

    for name in ["db1", "db2", "db3"] + ["proxy1"] * bool(os.environ.get("CONTROL")):
        file = db.dir / "conf" / f"{name}.toml"
        head, *nodes = file.read_text().split("[[node]]")
        if name == "db3":
            head = head.replace("[agent]\n", f"[agent]\nadopt = true\ndata_dir = '{db.shared}/backup'\n")
        file.write_text("[[node]]".join([head, *(nodes[2:] if name == "db3" else nodes[:2])]))
    shutil.rmtree(db.dir / "db3")
    hosts = Hosts(db)
    hosts.power_on("db3")
    wait_for(lambda: "opened epoch" in (db.root / "db3.log").read_text(), "the copy did not open")

    with (db.root / "proxy.log").open("w") as log:
        proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", db.dir / "conf/proxy1.toml"], stdout=log, stderr=log)
    db.cleanup.callback(proxy.wait)
    db.cleanup.callback(proxy.terminate)
    answers = []
    within(15, lambda: answers.append(db.once("SELECT count(*) FROM t")) or not failed(answers[-1]))
    assert failed(answers[-1]) or answers[-1] == 20, f"a client sees {answers[-1]} of 20 rows"


case(steps)
