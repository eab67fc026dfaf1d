"""A logical message outside the transaction is sent once, also when it is spliced into dynamic SQL (P3).

Steps: a function runs EXECUTE 'SELECT ' || text. In a block, an ordinary role passes it a call of pg_logical_emit_message
that is not transactional. Wait until the standbys have that message. Fail over, and commit.
Expected: the log has the message once.
Today: twice. Free text of a role with no special rights is taken to stay inside the transaction, which is replayed.
"""

from lib import ask, case, need, value, within


def steps(db):
    db.setup("CREATE ROLE clerk LOGIN PASSWORD 'clerk'", "CREATE TABLE other (n int)", "CREATE EXTENSION pg_walinspect",
             "CREATE FUNCTION run(rest text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || rest; END $$")
    start = value(db.server(), "SELECT pg_current_wal_lsn()::text")
    client = db.connect(user="clerk", password="clerk")
    client.execute("BEGIN")
    client.execute("SELECT run(%s)", ["pg_logical_emit_message(false, 'spliced', 'x')"])
    end = value(db.server(), "SELECT pg_switch_wal()::text")
    need(within(10, lambda: value(db.server(), f"SELECT bool_and(flush_lsn >= '{end}') FROM pg_stat_replication")), "the standbys lag")
    db.fail_over()
    told = ask(client, "COMMIT")
    db.setup("INSERT INTO other VALUES (1)")
    sent = value(db.server(), f"SELECT count(*) FROM pg_get_wal_records_info('{start}', pg_current_wal_flush_lsn()) WHERE description LIKE '%spliced%'")
    assert sent == 1, f"one call, whose COMMIT was answered {told}, sent {sent} messages"


case(steps)
