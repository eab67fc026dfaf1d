"""A failover slot's consumer that is sent some commits again is also sent those that follow them.

Steps: a consumer polls through a proxy with pg_logical_slot_get_changes, and keeps the last value that it was sent of one row. The row is updated 80 times, and
it polls them all. The primary crashes when the successor's copy of the slot is still before those, and the other standby's is past them. The consumer polls one
batch of eight. Before its next poll, switch over to that other standby. Then it polls until nothing comes. CONTROL=1 leaves out the switchover.
Expected: its last value is the table's, or it is told that the slot does not exist.
Before: it keeps the eighth value for good, with no error.
"""

import os
import re
import time

from lib import ask, case, failed, need, need_version, wait_for, within

COPY = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 'feed' AND NOT temporary"


def steps(db):
    session, sent, counter = db.connect(), [], iter(range(1, 10_000))

    def poll(limit="NULL"):
        answer = ask(session, f"SELECT coalesce(string_agg(data, ' '), '') FROM pg_logical_slot_get_changes('feed', NULL, {limit}, 'skip-empty-xacts', 'on')"
                              " WHERE data LIKE 'table%'")
        if not failed(answer):
            sent.extend(int(n) for n in re.findall(r"v\[integer\]:(\d+)", answer))
        return answer

    db.setup("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)",
             "SELECT pg_create_logical_replication_slot('feed', 'test_decoding', failover => true)")

    def only_the_other_has_copied(primary, successor, other):
        for _ in range(80):
            session.execute(f"UPDATE t SET v = {next(counter)}")
        need(not failed(poll()), "the first poll failed")
        position, deadline = ask(primary, COPY), time.monotonic() + 3
        while position not in (copies := [ask(other, COPY), ask(successor, COPY)]) and time.monotonic() < deadline:
            time.sleep(0.002)
        return copies[0] == position != copies[1]

    for _ in range(3):  # the other standby may win the election, and then nothing is sent again
        wait_for(lambda: db.status().get("successor"), "there is no successor")
        primary, successor = db.primary(), db.status()["successor"]
        other, = set(db.standbys()) - {successor}
        servers = [db.server(name) for name in (primary, successor, other)]
        wait_for(lambda: all(ask(server, COPY) for server in servers), "the standbys did not copy the slot")
        for attempt in range(12):
            if only_the_other_has_copied(*servers):
                break
            if attempt % 3 == 2:  # the two may copy in step
                db.freeze(agent := [db.nodes[other]["agent_pid"]])
                time.sleep(0.3)
                db.thaw(agent)
        db.crash(primary)
        had = len(sent)
        within(15, lambda: not failed(answer := poll(32)) or answer.code == "42704")
        wait_for(db.healthy, "the crashed node did not rejoin")
        if (again := sent[had:]) and db.primary() != other or failed(poll()):
            break
    if not os.environ.get("CONTROL") and db.primary() != other:
        db.holdfast("switchover", "--to", other)  # it may be refused
    answers = []
    wait_for(lambda: answers.append(poll()) or answers[-1] == "" or failed(answers[-1]) and answers[-1].code == "42704", "it cannot poll")
    stored = ask(session, "SELECT v FROM t")
    assert failed(answers[-1]) or sent[-1] == stored, f"the consumer was sent {again} again and then nothing, so it keeps {sent[-1]}, while the table has {stored}"


case(steps, before=lambda: need_version(17), settings={"wal_level": "logical"})
