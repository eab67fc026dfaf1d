"""An open transaction that has touched only local tables does not get 08007 for a failover that came before its COMMIT (C8).

Steps: pg_buffercache is installed and never used. One transaction adds a column and inserts a row. Another inserts by constant dynamic SQL.
    The primary is killed while both are idle, and then they commit. CONTROL=1 leaves the extension out.
Expected: COMMIT, or at worst 40001.
Today: 08007 "It may have committed", which a retry loop must not retry. pg_visibility does the same, and so do postgres_fdw and
    file_fdw with no server or foreign table. 3599dc4 commits both.
Cause: note adds Analyzer.WithinReach to whatever follows DDL and to all dynamic SQL, even where the text is constant and names nothing else.
    It counts every function that has the flag Outside, also an FDW's handler and pg_buffercache_evict.
"""
from lib import *


def steps(cluster):
    cluster.setup("CREATE TABLE t (n int)", "CREATE TABLE log (n int)",
                  "CREATE FUNCTION note() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'INSERT INTO log VALUES (1)'; END $$")
    if not os.environ.get("CONTROL"):
        need(not failed(cluster.once("CREATE EXTENSION pg_buffercache")), "install PostgreSQL's contrib modules")
    migration, application = cluster.connect(), cluster.connect()
    for sql in "BEGIN", "ALTER TABLE t ADD more int", "INSERT INTO log VALUES (2)":
        migration.execute(sql)
    for sql in "BEGIN", "SELECT note()":
        application.execute(sql)
    cluster.fail_over()
    answers = [ask(session, "COMMIT") for session in (migration, application)]
    assert all(not failed(answer) or answer.code == "40001" for answer in answers), f"they got {answers}"


case(steps)
