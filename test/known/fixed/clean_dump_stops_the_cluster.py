"""A cluster goes on serving when the output of `pg_dumpall --clean` is restored into it (BK9).

Steps: dump the cluster, and restore that with psql through a proxy. With CONTROL=1 the dump's DROP ROLE holdfast_agent is left out.
Expected: the table is back. That one statement may be refused.
Before: there is no primary until the agents are restarted. The restore ends after it has dropped the databases.
Cause: the role is made again with another OID. The agents' open sessions have the old one, which is no superuser any more, and
nothing makes them log in again (internal/agent/postgres/pgnode/session.go).
"""

import os

from lib import case, need, within


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 n")
    os.environ["PGPASSWORD"], dump = db.login()["password"], db.shared / "dump.sql"
    db.pg("pg_dumpall", "--clean", "-d", db.proxies[0]["dsn"], "-f", dump)
    drop = "DROP ROLE holdfast_agent;"
    need(drop in dump.read_text(), "the dump does not drop the agents' role")
    if os.environ.get("CONTROL"):
        dump.write_text(dump.read_text().replace(drop, ""))
    db.pg("psql", "-X", "-d", db.proxies[0]["dsn"].replace("/app", "/postgres"), "-f", dump, check=False)
    answers = []
    assert within(15, lambda: answers.append(db.once("SELECT n FROM t")) or answers[-1] == 1), f"15 s after the restore: {answers[-1]}"


case(steps)
