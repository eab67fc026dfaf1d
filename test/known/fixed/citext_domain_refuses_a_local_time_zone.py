"""Ordinary work gets the same replies as directly (J1): a write to a citext domain does not fail with no fault.

Steps: the usual domain for e-mail addresses, citext CHECK (VALUE ~ '^.+@.+$'). Some sessions insert such rows. Then four with the same role
and settings each run ten blocks: an insert, SET LOCAL timezone = 'UTC', and an insert into a table with that domain. With CONTROL=1 the domain is over text.
Expected: all 40 commit.
Before: some, and in longer runs up to half, get 40001 "a function has been compiled under other settings or another definition". 18bf6ada commits all.
A partial index such as (email) WHERE email <> '' on citext, or a domain with VALUE < now() + interval '1 day', does the same or costs a new backend for each block.
Cause: effects.noteApplied takes any user's operator with a constant of a type outside shownAlike for one that holds the settings, though it is C code
and its other argument varies, so nothing is folded. reuse.valueOf then gives UnknownChoice after any SET LOCAL, and a block that has written cannot move.
"""

import os

from lib import ask, background, case, failed


def steps(db):
    db.setup("CREATE EXTENSION citext", f"CREATE DOMAIN email AS {'text' if os.environ.get('CONTROL') else 'citext'} CHECK (VALUE ~ '^.+@.+$')",
             "CREATE TABLE events (n int)", "CREATE DOMAIN soon AS timestamptz CHECK (VALUE < now() + interval '1 day')",
             "CREATE TABLE users (address email, at soon DEFAULT now()); CREATE INDEX ON users (address) WHERE address <> ''")

    def work(session):
        errors = []
        for _ in range(10):
            block = "BEGIN", "INSERT INTO events VALUES (1)", "SET LOCAL timezone = 'UTC'", "INSERT INTO users VALUES ('a@b')", "COMMIT"
            errors += [answer for sql in block if failed(answer := ask(session, sql))][:1]
        return errors

    for _ in range(3):
        for insert in [background(ask, db.connect(), "INSERT INTO users SELECT 'a@b' FROM pg_sleep(0.2)") for _ in range(8)]:
            insert.result(30)
    errors = [error for client in [background(work, db.connect()) for _ in range(4)] for error in client.result(80)]
    assert not errors, f"{len(errors)} of 40 blocks failed, as with {errors[0]}"


case(steps, direct=True)
