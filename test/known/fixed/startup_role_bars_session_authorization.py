"""Roles and startup parameters work as they do directly (S3, W1).

Steps: a superuser logs in with `-c role=clerk`, and runs SET SESSION AUTHORIZATION for a member of clerk, and for a role that is none.
Expected: current_user is that role each time.
Before: the second gets 42501, `permission denied to set role "clerk"`, after its tag SET. The first silently runs as clerk.
Cause: SET SESSION AUTHORIZATION sets the role to none. restoreStartup (internal/proxy/relay) takes that for a RESET, and sets the startup packet's role again.
"""

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE ROLE clerk", "CREATE ROLE ann IN ROLE clerk", "CREATE ROLE bob")
    answers = []
    for name in "ann", "bob":
        app = db.connect(options="-c role=clerk")
        answer = ask(app, f"SET SESSION AUTHORIZATION {name}")
        answers.append(answer if failed(answer) else ask(app, "SELECT current_user"))
    assert answers == ["ann", "bob"], f"the sessions run as {answers}"


case(steps, direct=True)
