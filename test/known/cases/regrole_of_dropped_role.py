"""A role's name in a statement that is prepared afresh means the role that has it now.

Steps: a session prepares a statement with 'clerk'::regrole and runs it. The role is dropped and made again.
A new session prepares the same text and runs it.
Expected: the new role's OID, as directly.
Today: the dropped role's, from the first session's copy of the statement.
"""

from lib import SYNC, Wire, bind, case, execute, parse

SQL = "SELECT 'clerk'::regrole::oid, pg_is_in_recovery()"


def steps(db):
    def prepared():
        session = Wire(db.connect())
        session.ask(parse(SQL, "s"), SYNC)
        return {session.ask(bind("s"), execute(), SYNC) for _ in range(5)}

    db.setup("CREATE ROLE clerk")
    prepared()
    db.setup("DROP ROLE clerk", "CREATE ROLE clerk")
    answers, oid = prepared(), db.once("SELECT oid FROM pg_roles WHERE rolname = 'clerk'")
    assert answers == {str(oid)}, f"the role is {oid}, and the statement gives {answers}"


case(steps, direct=True)
