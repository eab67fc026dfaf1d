"""A prepared statement keeps its name when the session changes client_encoding (S5).

Steps: a UTF8 session prepares a statement whose name is not ASCII, changes to LATIN1, and executes it by that name.
Expected: its row, as directly.
Today: 26000. The proxy keeps a name as the bytes that the client sent.
"""

from lib import ask, case


def steps(db):
    client = db.connect(client_encoding="UTF8")
    client.execute('PREPARE "pé" AS SELECT 1')
    client.execute("SET client_encoding = LATIN1")
    answer = ask(client, 'EXECUTE "pé"')
    assert answer == 1, f"EXECUTE got {answer}"


case(steps, direct=True)
