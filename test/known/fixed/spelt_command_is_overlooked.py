"""A constant that spells LOAD or a seed in free text pins its session, and one that spells UNLISTEN holds or is refused (docs/effects.md).

Steps: a function splices a constant with such a command behind a line's comment, or behind BEGIN in a DO. The primary dies.
With CONTROL=1 the command follows a semicolon.
Expected: each session has what its command did, or gets an error.
Before: they go on without the module and the seed, and the listener still hears.
"""

import os

from lib import ask, case, failed, value

PLACES = {"a semicolon": "1; {}"} if os.environ.get("CONTROL") else {"a comment": "1; -- why\n{}", "BEGIN": "1; DO $do$ BEGIN {}; END $do$"}


def steps(db):
    db.setup("CREATE FUNCTION run(text text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || text; RETURN 1; END $$")
    seeded, wrong, sessions = value(db.server(), "SELECT random() FROM setseed(0.5)"), [], []
    for place, text in PLACES.items():
        listener = db.connect()
        listener.execute("LISTEN news")
        if not failed(ask(listener, f"SELECT run($text${text.format('UNLISTEN news')}$text$)")):
            heard = []
            listener.add_notify_handler(heard.append)
            listener.execute("NOTIFY news")
            listener.execute("SELECT pg_sleep(0.5)")
            wrong += [f"UNLISTEN behind {place}"] * bool(heard)
        for command, question, right in [("SET seed = 0.5", "SELECT random()", seeded),
                                         ("LOAD 'auto_explain'", "SELECT count(*) FROM pg_settings WHERE name = 'auto_explain.log_format'", 1)]:
            session = db.connect()
            session.execute(f"SELECT run($text${text.format(command)}$text$)")
            sessions.append((f"{command} behind {place}", session, question, right))
    if not db.direct:
        db.fail_over()
    wrong += [form for form, session, question, right in sessions if not failed(got := ask(session, question)) and got != right]
    assert not wrong, f"these were lost: {wrong}"


case(steps, direct=True)
