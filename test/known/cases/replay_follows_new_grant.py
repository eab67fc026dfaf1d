"""A replayed write changes the table that its first run did, or gets 40001, also if a GRANT has changed what the search path finds (P4, C2).

Steps: a role's path is front, public. Both have a table note, and the role may not use front, so its INSERT goes to public.note.
While that block is open, the role is granted USAGE on front. The primary dies, and the block commits.
Expected: the row is in public.note, as without the failover, or the block gets 40001.
Today: it commits with no error, and the row is in front.note.
Cause: meansOther (internal/relay/footing.go) goes by the stamps of names, and a schema's rights change none.
CONTROL=1 leaves the failover out.
"""

import os
import time

from lib import ask, case, failed, need


def steps(db):
    clerk = db.role("clerk")
    db.setup("CREATE SCHEMA front", "CREATE TABLE front.note (id int)", "CREATE TABLE public.note (id int)",
             "GRANT ALL ON front.note, public.note TO clerk")
    time.sleep(0.5)
    session = db.connect(**clerk)
    for sql in "SET search_path = front, public", "BEGIN", "INSERT INTO note VALUES (1)":
        need(not failed(ask(session, sql)), f"{sql} failed")
    db.setup("GRANT USAGE ON SCHEMA front TO clerk")
    time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        db.fail_over()
    told = ask(session, "COMMIT")
    stored = db.once("SELECT array[(SELECT count(*) FROM public.note), (SELECT count(*) FROM front.note)]")
    assert stored == ([0, 0] if failed(told) else [1, 0]), f"the client got {told}, and public.note and front.note have {stored} rows"


case(steps)
