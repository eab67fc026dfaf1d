"""An operator's function gets the session's custom settings, also just after a direct connection has replaced the operator.

Steps: a client has app.quota. A direct connection points an operator at a function that reads it, and the
client uses the operator at once. Five operators are tried.
Expected: the function sees the setting, as directly.
Today: for about 0.1 s it sees none.
"""

import time

from lib import ask, case

OPERATORS = ["###", "##@", "#@#", "@##", "#@@"]


def steps(db):
    db.setup("CREATE FUNCTION plain(int) RETURNS text LANGUAGE sql AS $$ SELECT 'plain' $$",
             "CREATE FUNCTION limited(int) RETURNS text LANGUAGE sql AS $$ SELECT current_setting('app.quota', true) $$",
             *[f"CREATE OPERATOR {name} (RIGHTARG = int, FUNCTION = plain)" for name in OPERATORS])
    client, server, answers = db.connect(), db.server(), []
    for number, name in enumerate(OPERATORS):
        client.execute(f"SET app.quota = '{number}'")
        ask(client, f"SELECT {name} 1")
        time.sleep(0.3)
        server.execute(f"DROP OPERATOR {name} (NONE, int); CREATE OPERATOR {name} (RIGHTARG = int, FUNCTION = limited)")
        answers.append(ask(client, f"SELECT {name} 1"))
    assert answers == list("01234"), f"for the settings 0 to 4, the function saw {answers}"


case(steps, direct=True)
