"""A custom setting that only free text has made is empty once its block is lost, as after ROLLBACK, or its read is refused.

Steps: sessions run free text in blocks. The primary crashes, and they roll back and read settings.
Expected: one that was made is empty. One that a function reads and that was not made is NULL, with no error. One that nothing was known to read may be refused, as may any after the text has failed.
Before: each was NULL.
Versions: 15 and 18
"""

from lib import ask, case, refused

SET = "set_config('app.{}', 'x', {})"
# The text, the reads that must succeed, and those that may be refused.
FORMS = [
    (SET.format("known", "false"), {"known": "", "other": None}, {}),
    (SET.format("known", "true"), {"known": "", "other": None}, {}),
    (SET.format("novel", "false"), {"known": None}, {"novel": ""}),
    ("abs(1)", {"known": None, "other": None}, {}),
    (SET.format("known", "false") + "::int", {}, {"known": ""}),
]


def steps(db):
    db.setup("CREATE TABLE texts (id int, sql text)", "CREATE FUNCTION run(n int) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT ' || (SELECT sql FROM texts WHERE id = n); END$$",
             "CREATE VIEW reader AS SELECT current_setting('app.known', true) known, current_setting('app.other', true) other")
    server = db.server()
    for n, (text, _, _) in enumerate(FORMS):
        server.execute("INSERT INTO texts VALUES (%s, %s)", [n, text])
    sessions, wrong = [db.connect() for _ in FORMS], []
    for n, session in enumerate(sessions):
        session.execute("BEGIN")
        ask(session, f"SELECT run({n})")
    if not db.direct:
        db.fail_over()
    for session, (text, sure, unsure) in zip(sessions, FORMS):
        ask(session, "SELECT 1")
        ask(session, "ROLLBACK")
        for name, want in (sure | unsure).items():
            if (got := ask(session, f"SELECT current_setting('app.{name}', true)")) != want and (name in sure or not refused(got)):
                wrong.append((text, name, got))
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True)
