"""Each client that a database's CONNECTION LIMIT lets in can work.

Steps: for limits of 1 and 3, that many clients log in, and each opens a write transaction.
Expected: all succeed, as directly.
Before: with 1 nobody can log in, and otherwise the last client gets 53300 after 7.5 s.
Cause: the agent's own connection to the database takes one of the server's places.
"""

from lib import Error, begin_write, case, failed, psycopg


def steps(db):
    login, failures = db.role("owner"), []
    for limit in 1, 3:
        db.setup(f"CREATE DATABASE limit_{limit} CONNECTION LIMIT {limit}")
        for client in range(limit):
            try:
                answer = begin_write(db.connect(**login, dbname=f"limit_{limit}"))
            except psycopg.OperationalError as error:
                answer = Error(None, str(error).rpartition("failed: ")[2])
            if failed(answer):
                failures.append(f"client {client + 1} of {limit} got {answer}")
    assert not failures, "; ".join(failures)


case(steps, direct=True)
