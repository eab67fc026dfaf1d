"""A standby that was down during a major upgrade does not keep the new cluster from opening (major-upgrade.md).

Steps: of three nodes, one is down. Upgrade the other two, and start them. The third's old agent starts by itself, and talks to them. Stop it, and upgrade that node too.
Expected: the cluster opens with its row.
Before: the upgraded nodes took the old cluster's record, and then refused their own database.
"""

import json
import re

from lib import Site, case, pg_bin, wait_for, within


def steps(db):
    db.stop()
    site = Site(db, "site", programs=pg_bin("PG_BIN_OLD"), nodes=3).open()
    site.setup("CREATE TABLE t AS SELECT 1 AS id")
    primary = json.loads(site.must("status", "--json"))["primary"]
    late, other = [name for name in site.names if name != primary]
    site.stop(late, "proxy", other, primary)
    said = site.must("pg-upgrade", "--new-bin", pg_bin(), node=primary)
    step_3 = ["pg-upgrade", "--new-bin", pg_bin(), "--standby-of", re.search(r"--standby-of (\d+)", said)[1]]
    site.must(*step_3, node=other)
    site.programs = pg_bin()
    site.configure(primary, other)
    for name in site.names:
        (site.dir / f"{name}.log").unlink()
    site.start(*site.names)
    wait_for(lambda: all("the agent has started" in (site.dir / f"{name}.log").read_text() for name in site.names), "an agent does not start")
    assert not within(10, lambda: "cannot be adopted" in (site.dir / f"{primary}.log").read_text()), "the upgraded node has taken the old record"

    site.stop(late)
    site.must(*step_3, node=late)
    site.configure(late)
    assert site.open().ask("SELECT count(*) FROM t") == 1, "the row is lost"


case(steps, replicas=0)
