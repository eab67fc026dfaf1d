"""currval and lastval follow the session into a block that has run dynamic SQL or DDL, which drew nothing (S8).

Steps: a session inserts a parent in autocommit, and other sessions then use its backend. In a block it inserts children that name
    currval('parents_id_seq'). Their table has an audit trigger with dynamic SQL. Then the same with a table that the block has created.
Expected: the children have the parent's id.
Today: 55000 "currval of sequence is not yet defined in this session", with no fault. On 3599dc4 only the second half fails.
Cause: noteSequences counts all of the session's sequences as advanced by a statement that mayDrawUnseen. lendSequences then leaves
    their values out, and asks a backend that never had them. The backend's 55000 shows that the session's own value still stands.
"""
from lib import *


def steps(cluster):
    cluster.setup("CREATE TABLE parents (id serial)", "CREATE TABLE children (parent int)", "CREATE TABLE children_log (parent int)",
                  """CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
                     $$ BEGIN EXECUTE 'INSERT INTO children_log VALUES ($1)' USING new.parent; RETURN new; END $$""",
                  "CREATE TRIGGER audit AFTER INSERT ON children FOR EACH ROW EXECUTE FUNCTION audit()")
    wrong = []
    for table, first in ("children", "SELECT 1"), ("staged", "CREATE TABLE staged (parent int)"):
        session = cluster.connect()
        parent = value(session, "INSERT INTO parents DEFAULT VALUES RETURNING id")
        cluster.strangers("INSERT INTO parents DEFAULT VALUES")
        session.execute("BEGIN")
        session.execute(first)
        answers = [ask(session, f"INSERT INTO {table} VALUES (currval('parents_id_seq')) RETURNING parent") for _ in range(2)]
        session.execute("ROLLBACK")
        if answers != [parent, parent]:
            wrong.append(f"{table}: {answers}")
    assert not wrong, "; ".join(wrong)


case(steps, direct=True)
