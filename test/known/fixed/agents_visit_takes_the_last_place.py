"""The agent's look at its event trigger takes no place under a database's CONNECTION LIMIT.

Steps: the only client of a database with a limit of 2 locks pg_event_trigger, and changes the trigger's setting.
While the agent waits for that lock, a second client logs in directly. Then the lock is given up.
Expected: it gets in. The trigger then goes, and comes back, as the setting says.
Before: FATAL 53300. Without the lock that met a login in a new database's first second, now and then.
Cause: the server counted the agent's connection.
"""

from lib import ask, case, failed, psycopg, value, wait_for, within


def steps(db):
    login, admin = db.role("owner"), db.server()
    admin.execute("CREATE DATABASE small CONNECTION LIMIT 2")
    first = db.server(dbname="small")

    def has_triggers(count):
        return within(60, lambda: value(first, "SELECT count(*) FROM pg_event_trigger") == count)

    assert has_triggers(2), "the database got no trigger"
    first.execute("BEGIN; LOCK pg_event_trigger")
    admin.execute("ALTER DATABASE small SET holdfast.event_trigger = off")
    waiting = "SELECT count(*) FROM pg_stat_activity WHERE datname = 'small' AND wait_event_type = 'Lock'"
    wait_for(lambda: value(admin, waiting), "the agent did not come")
    try:
        answer = ask(db.server(**login, dbname="small"), "SELECT 1")
    except psycopg.OperationalError as error:
        raise AssertionError(f"the second client got {error}") from None
    assert not failed(answer), f"the second client got {answer}"
    first.execute("ROLLBACK")
    assert has_triggers(0), "the trigger stayed"
    admin.execute("ALTER DATABASE small RESET holdfast.event_trigger")
    assert has_triggers(2), "the trigger did not come back"


case(steps)
