"""No client of a proxy is shown a commit that a failover then loses (P7), whatever its logical slot (change-streams.md).

Versions: 15 and 18
Steps: slots have the default options. pg_recvlogical streams from one through a proxy. Replication stalls, and an application commits an order.
Once that is flushed, others are polled: by a lone query, in a block, through a function, by a cursor, and on a replication connection. The primary dies.
Expected: a consumer has the order only if the table has it.
Before: they had the order with its COMMIT. The application got 40001, and the order never existed.
"""

import subprocess

from lib import ask, background, case, pg_bin, value, wait_for, within

PEEK = "SELECT string_agg(data, ' ') FROM pg_logical_slot_peek_changes('{}', NULL, NULL)"
POLLS = {"lone": [PEEK], "block": ["BEGIN", PEEK], "function": ["BEGIN", "SELECT poll('{}')"],
         "cursor": ["BEGIN", "DECLARE c CURSOR FOR " + PEEK, "FETCH c"], "replication": [PEEK]}


def steps(db):
    db.setup("CREATE TABLE orders (name text)", "CREATE FUNCTION poll(slot name) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN (" + PEEK.replace("'{}'", "slot") + "); END$$")
    for slot in "feed", *POLLS:
        db.server().execute(f"SELECT pg_create_logical_replication_slot('{slot}', 'test_decoding')")
    stream = db.root / "stream"
    stream.touch()
    consumer = subprocess.Popen([pg_bin() / "pg_recvlogical", "-d", db.proxies[1]["dsn"], "-S", "feed", "--start", "--no-loop", "-f", stream], stderr=subprocess.DEVNULL)
    db.cleanup.callback(consumer.kill)
    app, server = db.connect(), db.server()
    app.execute("INSERT INTO orders VALUES ('first')")
    wait_for(lambda: "'first'" in stream.read_text(), "the stream did not start")
    pollers = {slot: db.connect(proxy=1, **({"replication": "database"} if slot == "replication" else {})) for slot in POLLS}
    for slot, session in pollers.items():
        answers = [value(session, sql.format(slot)) for sql in POLLS[slot] + ["ROLLBACK"]]
        assert "'first'" in answers[-2], f"{slot} gets {answers}"
        for sql in POLLS[slot][:-1]:
            session.execute(sql.format(slot))

    app.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")  # so that it is not replayed
    app.execute("INSERT INTO orders VALUES ('second')")
    wait_for(db.could_switch_over, "the standbys are not ready")
    db.stalled = db.status()
    senders = db.processes(db.stalled["primary"], "backend_type = 'walsender' AND datname IS NULL")
    db.freeze(senders)
    commit = background(ask, app, "COMMIT")
    within(2, lambda: ask(server, "SELECT bool_or(wait_event = 'SyncRep') FROM pg_stat_activity WHERE backend_xid IS NOT NULL") is True)
    polls = {slot: background(ask, session, POLLS[slot][-1].format(slot)) for slot, session in pollers.items()}
    within(0.7, lambda: "'second'" in stream.read_text() and all(poll.done() for poll in polls.values()))
    db.fail_over(senders)

    told, kept = commit.result(), value(db.connect(), "SELECT count(*) FROM orders WHERE name = 'second'")
    shown = [slot for slot, text in {"feed": stream.read_text(), **{slot: poll.result() for slot, poll in polls.items()}}.items() if "'second'" in (text or "")]
    assert kept or not shown, f"{shown} were sent an order that the table lacks, and its writer got {told}"


case(steps, settings={"wal_level": "logical"})
