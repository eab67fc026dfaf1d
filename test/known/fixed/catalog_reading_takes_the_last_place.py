"""A client gets the last place under a database's CONNECTION LIMIT, though the agent watches that database's catalog.

Steps: the limit is 3. An ordinary role tries each server. Through a proxy, one of its clients is in a transaction. Two more log in,
one straight after the other, and begin theirs. That is tried five times.
Expected: the servers refuse the role, and both clients are served.
Versions: 15 and 18
"""

from lib import begin_write, case, failed, value, within


def steps(db):
    admin = db.server()
    db.setup("CREATE DATABASE small CONNECTION LIMIT 3")
    login = db.shut_out("owner", dbname="small")
    begin_write(db.connect(**login))
    for _ in range(5):
        within(2, lambda: value(admin, "SELECT count(*) FROM pg_stat_activity WHERE datname = 'small' AND usename <> 'owner'"))
        with db.connect(**login) as second, db.connect(**login) as third:
            answers = begin_write(second), begin_write(third)
            assert not any(map(failed, answers)), f"they got {answers}"


case(steps, hba=[], replicas=0)
