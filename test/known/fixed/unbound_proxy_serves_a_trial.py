"""A proxy does not serve a trial of a backup, even if its credential names no cluster.

Steps: take a base backup, write 20 more rows, and stop the cluster. Found a trial on the backup, with the same secret, names and addresses.
Start a proxy whose credential was printed before any cluster had opened, and count the rows. With CONTROL=1 it names the real cluster.
Expected: 20 rows, or an error.
Before: the proxy served the trial, which has none.
Versions: 15 and 18
"""

import os
import re
import shutil
import subprocess

from lib import HOLDFAST, Hosts, case, failed, need, wait_for, within


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    db.base_backup()
    db.setup("INSERT INTO t SELECT generate_series(1, 20)")
    bound = db.holdfast("credential").stdout
    db.stop()

    for name in db.nodes:
        shutil.rmtree(db.dir / name)
    file = db.dir / "conf/db1.toml"
    file.write_text(file.read_text().replace("[agent]\n", f"[agent]\nadopt = true\ndata_dir = '{db.shared}/backup'\n"))
    credential, file = bound if os.environ.get("CONTROL") else db.holdfast("credential").stdout, db.dir / "conf/proxy1.toml"
    text, changes = re.subn(r"(?m)^\s*credential = .*$", f"credential = '{credential.strip()}'", file.read_text())
    need(changes, "the proxy's file has no credential")
    file.write_text(text)
    Hosts(db).power_on(*db.nodes)
    wait_for(db.healthy, "the copy did not open")

    with (db.root / "proxy.log").open("w") as log:
        proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", db.dir / "conf/proxy1.toml"], stdout=log, stderr=log)
    db.cleanup.callback(proxy.wait)
    db.cleanup.callback(proxy.terminate)
    answers = []
    within(15, lambda: answers.append(db.once("SELECT count(*) FROM t")) or not failed(answers[-1]))
    assert failed(answers[-1]) or answers[-1] == 20, f"a client sees {answers[-1]} of 20 rows"


case(steps)
