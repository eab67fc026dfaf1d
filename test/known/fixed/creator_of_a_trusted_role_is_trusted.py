"""A role needs no secret only if somebody has made it a member of holdfast_trust (docs/directories.md).

Versions: 16 and later
Steps: admin, who has CREATEROLE, creates the user legacy. A superuser grants holdfast_trust to legacy alone. The proxy's rule is `trust` for all on that network,
and leaves the choice of roles to the agents. A client logs in as admin with no password. With CONTROL=1 the superuser creates legacy.
Expected: admin is refused.
Before the fix: it is logged in, and can create roles. So can whoever has the proxies' credential.
Cause: since 16 the creator of a role gets a row in pg_auth_members that has only ADMIN, and neither INHERIT nor SET. standingQuery (internal/shared/control/pgservices/standing.go) follows every row.
"""

import os
import tempfile
from pathlib import Path

from lib import case, failed, need, need_version

FOLDER = tempfile.TemporaryDirectory(prefix="holdfast-rules-")


def steps(db):
    db.cleanup.callback(FOLDER.cleanup)
    db.role("admin", "CREATEROLE")
    db.setup("RESET ROLE" if os.environ.get("CONTROL") else "SET ROLE admin", "CREATE USER legacy", "RESET ROLE",
             "CREATE ROLE holdfast_trust", "GRANT holdfast_trust TO legacy")
    need(db.once("SELECT 1", user="legacy", password="") == 1, "the member was refused")
    answer = db.once("CREATE ROLE another", user="admin", password="")
    assert failed(answer), f"admin was never granted holdfast_trust, and with no password it got: {answer}"


RULES = Path(FOLDER.name, "hba.conf")
RULES.write_text("host all postgres all scram-sha-256\nhost all all 127.0.0.1/32 trust\n")
case(steps, replicas=0, before=lambda: need_version(16), settings={'[agent.logins]\ntrust = ["127.0.0.1/32"]\n[proxy]\nhba_file': str(RULES)})
