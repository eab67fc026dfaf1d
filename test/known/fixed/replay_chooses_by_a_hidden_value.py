"""A replay does not choose other rows by a value that it has made anew (P1, P4).

Steps: one block stores a parameter 'now', and deletes the row with the least time. Another puts random() in a setting without
showing it, and deletes the row of that number. The primary dies, and both commit. With CONTROL=1 there is no failover.
Expected: each deletes the row that it first did, or gets 40001.
Before: both commit, and delete another row.
Cause: internal/proxy/relay/tenure/freshstores.go is not told of a stored parameter, and holds a setting only against writes that rest on other rows.
"""

import os

from lib import ask, case, failed, need, within


def steps(db):
    db.setup("CREATE TABLE timed (id int PRIMARY KEY, due timestamptz)", "CREATE TABLE drawn AS SELECT generate_series(0, 9999) id")
    server, blocks = db.server(), {"timed": db.connect(), "drawn": db.connect()}
    blocks["timed"].execute("INSERT INTO timed VALUES (1, now() + '3 s'), (2, NULL)")
    for block in blocks.values():
        block.execute("BEGIN")
    blocks["timed"].execute("UPDATE timed SET due = %s WHERE id = 2", ["now"])
    blocks["timed"].execute("DELETE FROM timed WHERE due = (SELECT min(due) FROM timed)")
    blocks["drawn"].execute("SELECT set_config('app.lot', (random() * 9999)::int::text, true) IS NULL")
    blocks["drawn"].execute("DELETE FROM drawn WHERE id = current_setting('app.lot')::int")
    first = {table: ask(server, f"SELECT min(id) FROM {table} WHERE xmax <> 0") for table in blocks}
    need(within(10, lambda: ask(server, "SELECT due < now() FROM timed WHERE id = 1")), "the time did not come")
    if not os.environ.get("CONTROL"):
        db.fail_over()
    wrong = []
    for table, block in blocks.items():
        answer = ask(block, "COMMIT")
        need(answer == "COMMIT" or failed(answer) and answer.code == "40001", f"the COMMIT got {answer}")
        if answer == "COMMIT" and ask(block, f"SELECT count(*) FROM {table} WHERE id = {first[table]}") != 0:
            wrong.append(table)
    assert not wrong, f"another row was deleted from {wrong}"


case(steps)
