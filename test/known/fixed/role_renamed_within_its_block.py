"""A session never becomes another role that has taken the name (S33).

Steps: a block runs SET ROLE tenant. While it is open, that role is renamed, and a new one of the same name is granted to the user. It commits and goes on.
Expected: the renamed role, or an error.
Before: on another backend it silently is the new role.
Cause: endRenamedRoles (internal/proxy/relay/renamedroles.go) sees only the roles that have been read back.
"""

import time

from lib import ask, case


def steps(db):
    db.setup("CREATE ROLE tenant")
    login = db.role("service", "IN ROLE tenant")
    app = db.connect(**login)
    app.execute("BEGIN; SET ROLE tenant; SELECT pg_current_xact_id()")
    db.setup("ALTER ROLE tenant RENAME TO former; CREATE ROLE tenant ROLE service")
    time.sleep(4)
    ask(app, "COMMIT")
    answers = db.everywhere(app, "SELECT current_user", **login)
    assert "tenant" not in answers, f"the session ran as {answers}"


case(steps, direct=True)
