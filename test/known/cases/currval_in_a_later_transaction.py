"""currval gives the session's value after a draw by a bound name, and in a column's default.

Steps: draw a value in autocommit, let another client take the backend, and ask for currval.
Expected: 1, as directly.
Today: 55000.
"""

from lib import ask, begin_write, case


def steps(db):
    db.setup("CREATE SEQUENCE tickets", "CREATE TABLE heads (id serial)",
             "CREATE TABLE lines (head int DEFAULT currval('heads_id_seq'))")
    session, got = db.connect(), {}
    for name, draw, values, question in [
            ("bound name", "SELECT nextval(%s)", ["tickets"], "SELECT currval('tickets')"),
            ("default", "INSERT INTO heads DEFAULT VALUES", None, "INSERT INTO lines DEFAULT VALUES RETURNING head")]:
        session.execute(draw, values)
        begin_write(db.connect())
        got[name] = ask(session, question)
    wrong = {name: getattr(answer, "code", answer) for name, answer in got.items() if answer != 1}
    assert not wrong, f"in place of 1, currval gives {wrong}"


case(steps, direct=True)
