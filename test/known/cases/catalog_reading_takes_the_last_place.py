"""A direct client gets the last place under a database's CONNECTION LIMIT, beside a proxy's client.

Steps: the limit is 3. One client is in a transaction through a proxy, and the agent is in the database. Two more log in directly,
one straight after the other. That is tried five times. With CONTROL=1 the limit is 4.
Expected: both get in.
Today: the second gets FATAL 53300.
Cause: the server counts the connection on which the agent watches the catalog, and that takes up to a second to give way.
A WAL sender, which is not counted, takes no extended query.
"""

import os

from lib import begin_write, case, conninfo_to_dict, dial, need, psycopg, value, wait_for, within


def steps(db):
    login, admin = db.role("owner"), db.server()
    direct = {**conninfo_to_dict(db.nodes[db.primary()]["dsn"]), **login, "dbname": "small"}
    admin.execute(f"CREATE DATABASE small CONNECTION LIMIT {4 if os.environ.get('CONTROL') else 3}")
    begin_write(db.connect(**login, dbname="small"))
    there = "SELECT count(*) FROM pg_stat_activity WHERE datname = 'small' AND backend_type = 'client backend' AND usename "
    need(value(admin, there + "= 'owner'") == 1, "the proxy has other backends")
    for _ in range(5):
        wait_for(lambda: value(admin, there + "= 'owner'") == 1, "the direct clients did not leave")
        within(2, lambda: value(admin, there + "<> 'owner'"))
        try:
            with dial(**direct), dial(**direct):
                pass
        except psycopg.OperationalError as error:
            raise AssertionError(f"a direct client got {str(error).rpartition('failed: ')[2]}") from None


case(steps)
