"""A session never becomes another role that has taken the name (S33), and its role follows it (S3).

Steps: a user runs SET ROLE tenant. That role is dropped, and a new one of the same name is granted to the user. The session goes on.
Expected: an error.
Before: on another backend it silently is the new role.
Cause: the session keeps `role` as text, and it is restored by name (internal/proxy/relay/settings/roles.go). Only the login's role is held by its OID.
"""

import time

from lib import case


def steps(db):
    db.setup("CREATE ROLE tenant")
    login = db.role("service", "IN ROLE tenant")
    app = db.connect(**login)
    app.execute("SET ROLE tenant")
    db.setup("DROP ROLE tenant; CREATE ROLE tenant ROLE service")
    time.sleep(3)
    answers = db.everywhere(app, "SELECT current_user", **login)
    assert "tenant" not in answers, f"the session ran as {answers}"


case(steps, direct=True)
