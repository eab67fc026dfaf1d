"""A consumer cannot move to a standby's slot of the same name, where a failover could hide commits from it.

Steps: a role with REPLICATION tries each server. Through a proxy it makes a slot, with a function and with a command. Fail over, commit a row, and resume.
Expected: the servers refuse the role, no standby has a slot, and the consumer is told that its own does not exist.
Versions: 15 and 18
"""

from lib import ask, case, failed, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (v text)")
    wait_for(db.could_switch_over, "the standbys are not ready")
    db.shut_out("reader", options="REPLICATION")
    login = db.shut_out("consumer", options="REPLICATION", replication="database")
    db.connect(**login).execute("CREATE_REPLICATION_SLOT feed LOGICAL test_decoding")
    db.setup("SELECT pg_create_logical_replication_slot('second', 'test_decoding')", user="reader", password="secret")
    for node in db.standbys():
        assert value(db.server(node), "SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'") == 0, f"{node} has a slot"
    db.fail_over()
    db.setup("INSERT INTO t VALUES ('row')")
    answer = ask(db.connect(**login), "SELECT data FROM pg_logical_slot_peek_changes('feed', null, null)")
    assert failed(answer) and answer.code == "42704", f"the consumer got {answer}"


case(steps, hba=[], settings={"wal_level": "logical"})
