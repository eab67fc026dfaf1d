"""What acts outside its transaction never runs twice, also when it is spliced into dynamic SQL (P3).

Steps: a function runs EXECUTE 'SELECT ' || text. In a block, a client passes it a text with a second statement, a COPY
that appends a line to a file. Fail over, and commit.
Expected: the file has one line.
Today: two. A spliced value is taken for a name, a constant or a clause, so the transaction is replayed.
"""

from lib import ask, case


def steps(db):
    db.setup("CREATE FUNCTION run(rest text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || rest; END $$")
    client, file = db.connect(), db.shared / "sent"
    client.execute("BEGIN")
    client.execute("SELECT run(%s)", [f"1; COPY (SELECT 1) TO PROGRAM 'cat >>{file}'"])
    db.fail_over()
    told, lines = ask(client, "COMMIT"), file.read_text().count("\n")
    assert lines == 1, f"one call, whose COMMIT was answered {told}, wrote {lines} lines"


case(steps)
