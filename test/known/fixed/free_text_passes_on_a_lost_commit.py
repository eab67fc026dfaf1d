"""Free text that sends rows elsewhere passes on no commit that other free text has hurried, and a failover then loses (P7).

Steps: in a database with dblink, stall replication. A DO block inserts a row, turns synchronous_commit off by a text from a table, and commits.
A function then exports the table by another such text. Fail over.
Expected: a row that was exported is still there.
Before: the program got the row, and it was lost. Two statements with free text did not take turns.
"""

from lib import ask, background, case, failed, need, wait_for, within


def steps(db):
    file = db.shared / "exported"
    db.setup("CREATE EXTENSION dblink", "CREATE TABLE t (way text)",
             f"CREATE TABLE texts AS SELECT 'SET LOCAL synchronous_commit = off' AS hurry, $$COPY t TO PROGRAM 'cat >> {file}'$$ AS export",
             "CREATE FUNCTION export() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT export FROM texts); END'")
    exporter, writer, primary = db.connect(), db.connect(proxy=1), db.server()
    exporter.execute("SELECT export()")
    senders = db.stall_replication()
    background(ask, writer, "DO $$BEGIN INSERT INTO t VALUES ('text'); EXECUTE (SELECT hurry FROM texts); COMMIT; END$$")
    wait_for(lambda: ask(primary, "SELECT count(*) FROM t") == 1, "the write did not commit")
    background(ask, exporter, "SELECT export()")
    within(0.5, file.read_text)
    db.fail_over(senders)
    rows, kept = set(file.read_text().split()), db.once("SELECT array(TABLE t)")
    need(not failed(kept), kept)
    assert rows <= set(kept), f"the rows {rows - set(kept)} were exported, and did not survive the failover"


case(steps)
