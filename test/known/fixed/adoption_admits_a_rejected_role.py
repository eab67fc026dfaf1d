"""A role that the adopted pg_hba.conf rejects does not get in (adopting.md, What changes).

Steps: a plain server rejects one role, and requires TLS of a network. Check the configuration while it runs. Stop it, and adopt it.
Then copy the first line to proxy.hba_file, and give up the second.
Expected: the check and the adoption name both lines. Afterwards the cluster opens, and the role is rejected.
Before: the cluster opened at once, and the role could log in.
"""

from lib import SPARE_PORT, Site, case, dial, failed, wait_for

REJECT, TLS, ADMIT = "host all former all reject", "hostssl all all 192.0.2.0/24 scram-sha-256", "host all all 127.0.0.1/32 scram-sha-256"


def steps(db):
    db.stop()
    data, rules = db.shared / "old", db.root / "proxy-hba.conf"
    db.pg("initdb", "-U", "postgres", "--no-sync", "--wal-segsize=1", data)
    (data / "pg_hba.conf").write_text(f"local all all trust\n{REJECT}\n{ADMIT}\n")
    rules.write_text(ADMIT + "\n")
    site = Site(db, "site", data=data, agent="adopt = true", proxy=f'hba_file = "{rules}"')
    db.pg("pg_ctl", "start", "-D", data, "-l", "old.log", "-o", f"-p {SPARE_PORT} -k {db.shared}")
    try:
        with dial(host=str(db.shared), port=SPARE_PORT, user="postgres") as session:
            session.execute("ALTER ROLE postgres PASSWORD 'secret'; CREATE USER former PASSWORD 'secret'")
            session.execute("CREATE DATABASE app")
        with (data / "pg_hba.conf").open("a") as file:
            file.write(TLS + "\n")
        checked = site.command("check", "--offline")
    finally:
        db.pg("pg_ctl", "stop", "-D", data)

    site.start("db1")
    wait_for(lambda: REJECT in (site.dir / "db1.log").read_text() or site.command("ready").returncode == 0, "it neither opened nor was refused")
    assert site.command("ready").returncode and TLS in (site.dir / "db1.log").read_text(), "the adoption has dropped a rule"
    assert checked.returncode and REJECT in checked.stdout and TLS in checked.stdout, f"the check says {checked.stdout}"

    rules.write_text(f"{REJECT}\n{ADMIT}\n")
    (data / "pg_hba.conf").write_text((data / "pg_hba.conf").read_text().replace(TLS, TLS + " # given up"))
    assert failed(site.open().ask("SELECT 1", user="former")), "the role has logged in"


case(steps, replicas=0)
