"""A rehearsal of an upgrade changes nothing in the cluster that serves (major-upgrade.md).

Steps: pg_cron has a job for its next start, which inserts a row through a proxy. Rehearse an upgrade to the same release.
Expected: the table stays empty.
Before: the copy's server ran the job, and its row was in the real database.
"""

import tempfile
from pathlib import Path

from lib import case, failed, need, pg_bin, wait_for

FOLDER = tempfile.TemporaryDirectory(prefix="holdfast-rules-")


def steps(db):
    db.cleanup.callback(FOLDER.cleanup)
    proxy = db.login()
    wait_for(lambda: db.processes(db.primary(), "backend_type = 'pg_cron launcher' AND wait_event = 'Extension'"), "pg_cron does not start")
    need(not failed(db.once("CREATE EXTENSION pg_cron")), "install pg_cron")
    db.setup("CREATE TABLE invoices (n int)", "CREATE ROLE holdfast_trust", "CREATE USER scheduler IN ROLE holdfast_trust, pg_write_all_data",
             "SELECT cron.schedule('@reboot', 'INSERT INTO invoices VALUES (1)')",
             f"UPDATE cron.job SET username = 'scheduler', nodename = '{proxy['host']}', nodeport = {proxy['port']}")
    before = db.once("SELECT count(*) FROM invoices")
    result = db.holdfast("pg-upgrade", "--new-bin", pg_bin("PG_BIN_OLD"), "--rehearse")
    need(result.returncode == 0, result.stderr[-400:])
    after = db.once("SELECT count(*) FROM invoices")
    assert after == before, f"the rehearsal ran a job in the real database, whose table went from {before} rows to {after}"


RULES = Path(FOLDER.name, "hba.conf")
RULES.write_text("host all scheduler 127.0.0.1/32 trust\nhost all all all scram-sha-256\n")
case(steps, replicas=0, programs="PG_BIN_OLD", settings={
    "shared_preload_libraries": "pg_cron", '"cron.database_name"': "app", '[agent.logins]\ntrust = ["127.0.0.1/32"]\n[proxy]\nhba_file': str(RULES)})
