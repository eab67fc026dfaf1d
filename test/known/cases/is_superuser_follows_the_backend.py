"""A session's is_superuser changes only when it sets its role.

Steps: a session sets a role, which is then made a superuser. It takes turns with another session.
Expected: is_superuser stays off until the session sets its role again, as directly.
Today: it turns on.
Cause: the proxy sets the role on each backend that the session comes to.
"""

from lib import begin_write, case, value


def steps(db):
    login = db.role("alice")
    db.setup("CREATE ROLE clerk ROLE alice")
    session, other = db.connect(**login), db.connect(**login)
    session.execute("SET ROLE clerk")
    db.setup("ALTER ROLE clerk SUPERUSER")
    for _ in range(3):
        begin_write(other)
        other.execute("COMMIT")
        begin_write(session)
        got = value(session, "SHOW is_superuser"), session.info.parameter_status("is_superuser")
        assert got == ("off", "off"), f"it is shown and reported as {got}"
        session.execute("COMMIT")


case(steps, direct=True, replicas=0)
