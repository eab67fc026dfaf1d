"""A parser's warning points into the Query that the client sent.

Steps: with standard_conforming_strings off, a Query has an EXECUTE and then a string with a backslash.
Expected: the warning has the string's position, as directly.
Today: it counts from the start of the second statement.
"""

from lib import case


def steps(db):
    session, positions = db.connect(), []
    session.execute("SET standard_conforming_strings = off")
    session.execute("PREPARE p AS SELECT 1")
    session.add_notice_handler(lambda notice: positions.append(int(notice.statement_position)))
    sql = r"EXECUTE p; SELECT length('a\\b')"
    session.execute(sql)
    assert positions == [sql.index("'") + 1], f"the positions are {positions}"


case(steps, direct=True, replicas=0)
