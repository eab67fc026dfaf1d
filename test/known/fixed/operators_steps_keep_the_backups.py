"""Whatever an operator does with one archive, the newest backup of the cluster that serves restores all its rows (backups.md, major-upgrade.md).

Steps: two nodes on PostgreSQL 15 archive. Take STEPS steps in the order that SEED gives, each as the manual says, and each kind once before any repeats.
After each, commit a row, let it be archived, and restore the newest backup as a plain server.
Expected: the cluster and the restore both have exactly the rows that its lineage has acknowledged.
"""

import json
import os
import random
import re
import shutil
import subprocess

from lib import PATIENCE, PORT, Site, case, dial, pg_bin, to_restore, value, wait_for, within

ROWS = "SELECT array_agg(id ORDER BY id) FROM t"
OLD, NEW = pg_bin("PG_BIN_OLD"), pg_bin()


class Operator:
    def __init__(self, db, dice):
        self.db, self.dice, self.count, self.rows, self.before_upgrade, self.snapshots = db, dice, 0, [], None, []
        self.site = self.new_site(OLD).open()
        self.site.setup("CREATE TABLE t (id int)")
        self.backup()

    def name(self):
        self.count += 1
        return f"n{self.count}"

    def new_site(self, programs, data=None):
        other = getattr(self, "site", None) and self.site.port == PORT
        return Site(self.db, self.name(), PORT + 20 if other else PORT, programs, nodes=2, archives=True, data=data)

    def primary(self, site):
        return json.loads(site.must("status", "--json"))["primary"]

    def halt(self, site):
        """Returns the standby and the primary."""
        order = sorted(site.names, key=self.primary(site).__eq__)
        site.stop("proxy", *order)
        return order

    def take_over(self, site, rows):
        self.site, self.rows, self.before_upgrade = site.open(), list(rows), None
        self.backup()

    def backup(self):
        self.newest = self.site.back_up(self.name())

    def stop(self):
        self.halt(self.site)
        self.site.open()

    def switchover(self):
        wait_for(lambda: self.site.command("switchover").returncode == 0, "there was no switchover")
        wait_for(lambda: all(self.site.command("ready", node=name).returncode == 0 for name in self.site.names), "the former primary stays away")

    def restore(self):
        self.halt(self.site)
        site = self.new_site(self.site.programs, to_restore(self.db, self.newest, self.name()))
        site.must("adopt", "--replace")
        self.take_over(site, self.rows)

    def snapshot(self):
        """Replaces the cluster with one of all the snapshots so far."""
        _, primary = self.halt(self.site)
        taken, data = self.db.shared / self.name(), self.db.shared / self.name()
        subprocess.run(["cp", "-a", self.site.data if self.site.data and primary == "db1" else self.site.dir / primary / "data", taken], check=True)
        self.snapshots.append((taken, self.site.programs, list(self.rows)))
        taken, programs, rows = self.dice.choice(self.snapshots)
        subprocess.run(["cp", "-a", taken, data], check=True)
        site = self.new_site(programs, data)
        site.must("adopt", "--replace")
        self.take_over(site, rows)

    def open_trial(self):
        trial = self.new_site(self.site.programs, to_restore(self.db, self.newest, self.name()))
        assert trial.command("adopt", "--replace").returncode, "a copy may replace the cluster that runs"
        trial.must("adopt", "--trial")
        trial.open().setup("INSERT INTO t VALUES (0)")
        return trial

    def trial(self):
        self.halt(self.open_trial())

    def kept_trial(self):
        trial = self.open_trial()
        self.halt(self.site)
        kept = trial.command("adopt", "--replace")
        self.halt(trial)
        if kept.returncode == 0:
            return self.take_over(trial, [0, *self.rows])
        assert "timelines of another cluster" in kept.stdout, kept.stdout
        self.site.open()

    def upgrade(self):
        site, before = self.site, (self.site.programs, list(self.rows), self.newest)
        standby, primary = self.halt(site)
        for left in [*site.dir.glob("*/*.before-upgrade"), *site.dir.glob("*/*.undone"), *(self.db.shared.glob(site.data.name + ".*") if site.data else [])]:
            shutil.rmtree(left)
        timeline = re.search(r"--standby-of (\d+)", site.must("pg-upgrade", "--new-bin", NEW, node=primary))[1]
        site.must("pg-upgrade", "--new-bin", NEW, "--standby-of", timeline, node=standby)
        site.switch_release(NEW)
        self.take_over(site, self.rows)
        self.before_upgrade = before

    def undo(self):
        if not self.before_upgrade:
            self.upgrade()
        for name in self.halt(self.site):
            self.site.must("pg-upgrade", "--undo", node=name)
        (programs, self.rows, self.newest), self.before_upgrade = self.before_upgrade, None
        self.site.switch_release(programs)
        self.site.open()

    def verify(self, history):
        site = self.site
        self.count += 1
        self.rows.append(self.count)
        site.setup(f"INSERT INTO t VALUES ({self.count})")
        assert site.ask(ROWS) == self.rows, f"after {history} the cluster has {site.ask(ROWS)}, and not {self.rows}"
        with dial(host="127.0.0.1", port=site.port + 1 + 4 * site.names.index(self.primary(site)), user="postgres", password="secret") as server:
            segment = self.db.shared / value(server, "SELECT pg_walfile_name(pg_switch_wal() - 1)")
        assert within(PATIENCE, segment.exists), f"after {history} nothing is archived: {site.command('check').stdout}"
        os.environ["PG_BIN"] = str(site.programs)
        self.newest.rename(self.db.shared / "backup")
        restored = self.db.restore(ROWS)
        (self.db.shared / "backup").rename(self.newest)
        assert restored == self.rows, f"after {history} the newest backup restores {restored}, and not {self.rows}"


def steps(db):
    db.stop()
    dice, kinds, history = random.Random(int(os.environ.get("SEED", "1"))), [], []
    operator = Operator(db, dice)
    operator.verify(history)
    for _ in range(int(os.environ.get("STEPS", "9"))):
        kinds = kinds or dice.sample(["backup", "stop", "switchover", "restore", "snapshot", "trial", "kept_trial", "upgrade", "undo"], 9)
        history.append(kinds.pop())
        print(history[-1], flush=True)
        getattr(operator, history[-1])()
        operator.verify(history)


case(steps, replicas=0)
