"""A role's CONNECTION LIMIT counts its clients.

Steps: a role has a limit of 2. Three of its clients log in, and each runs a statement.
Expected: the third login is refused, as directly.
Today: all three work.
"""

from lib import case, failed


def steps(db):
    app = db.role("app", "CONNECTION LIMIT 2")
    for _ in range(2):
        db.connect(**app).execute("SELECT 1")
    assert failed(db.once("SELECT 1", **app)), "a third client of a role that is limited to two has logged in"


case(steps, direct=True)
