"""A stop of the primary's agent waits until a standby has the files of its unlogged tables (switchover.md, Unlogged tables).

Steps: a prepared transaction locks such a table. The primary's agent is stopped four times.
1. No standby has room, and later one gets it, which is not the successor.
2. The standbys have the bytes but no inode, so only the copy itself fails. Later they get some.
3. The standbys lose their streams before the shutdown checkpoint is written.
4. No standby has room, and the operator gives the tables up.
Expected: the primary serves all rows meanwhile, and exits with 0 in the end. The first three stops keep the rows.
Before: a standby was promoted with empty tables, and the agent exited with 1.
"""

import os
import shutil
import signal
from pathlib import Path

import psycopg

from lib import Hosts, case, isolate, send_signal, shell, value, wait_for

STATE = "SELECT array[(SELECT count(*) FROM locked), (SELECT count(*) FROM free), (SELECT count(*) FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r')]"


def steps(db):
    def limit(nodes, options):
        for node in nodes:
            shell(f"mount -o remount,{options(db.nodes[node]['data_dir'])} {db.nodes[node]['data_dir']}")

    def no_room(data):
        return f"size={shutil.disk_usage(data).used + (50 << 20)}"

    def few_inodes(data):
        disk = os.statvfs(data)
        return f"nr_inodes={disk.f_files - disk.f_ffree + 40}"

    def plenty(_):
        return "size=2g,nr_inodes=100000"

    def state():
        try:
            return db.status().get("serving") and value(db.server(), STATE)
        except psycopg.OperationalError:  # the stop is being tried again
            return None

    def stop_with_streams_cut(primary):
        checkpointer, senders = (db.processes(primary, f"backend_type = '{kind}'") for kind in ("checkpointer", "walsender"))
        send_signal(signal.SIGSTOP, checkpointer)
        hosts.agents[primary].terminate()
        wait_for(lambda: "stopping" in Path(db.nodes[primary]["data_dir"], "postmaster.pid").read_text(), "the server does not shut down")
        send_signal(signal.SIGTERM, senders)
        wait_for(lambda: not any(Path(f"/proc/{pid}").exists() for pid in senders), "the senders do not end")
        send_signal(signal.SIGCONT, checkpointer)

    def stop_in_vain(options, stop=lambda primary: hosts.agents[primary].terminate()):
        wait_for(db.could_switch_over, "the standbys are not ready")
        primary, standbys = db.primary(), db.standbys()
        log = db.root / f"{primary}.log"
        before = log.read_text().count("put off")
        limit(standbys, options)
        stop(primary)
        wait_for(lambda: hosts.agents[primary].poll() is not None or log.read_text().count("put off") > before, "the stop neither ends nor is put off")
        assert log.read_text().count("put off") > before, f"the agent has exited with {hosts.agents[primary].poll()}, and left {state()} of {expected}"
        wait_for(lambda: state() == expected, "the tables are not served as they were")
        assert options == plenty or db.primary() == primary, "another node serves"
        return primary, standbys

    def ends(primary, left):
        assert hosts.agents[primary].wait(60) == 0, "the agent reports a loss"
        wait_for(lambda: state() == left, f"the successor does not serve {left}")
        limit(db.nodes, plenty)
        hosts.power_on(primary)

    db.stop()
    for node in db.nodes.values():  # disks of their own
        data, aside = node["data_dir"], db.root / "aside"
        shell(f"mv {data} {aside} && mkdir {data} && mount -t tmpfs -o {plenty(data)} disk {data} && cp -a {aside}/. {data} && rm -r {aside}")
        db.cleanup.callback(shell, f"umount -l {data}")
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the cluster did not open again")
    db.server().execute("CREATE UNLOGGED TABLE locked AS SELECT generate_series(1, 1000) n; CREATE UNLOGGED TABLE free AS SELECT 1 n" + "; CREATE INDEX ON locked (n)" * 60)
    db.server().execute("BEGIN; INSERT INTO locked VALUES (0); PREPARE TRANSACTION 'p'")
    expected = [1000, 1, 2]

    epoch = db.status()["epoch"]
    primary, standbys = stop_in_vain(no_room)
    assert db.status()["epoch"] == epoch, "the server was shut down although no standby had room"
    roomy = next(node for node in standbys if node != db.status().get("successor"))
    limit([roomy], plenty)
    ends(primary, expected)
    assert db.primary() == roomy, "the standby without room serves"

    epoch = db.status()["epoch"]
    primary, standbys = stop_in_vain(few_inodes)
    assert db.status()["epoch"] > epoch, "no copy was tried"
    limit(standbys, plenty)
    ends(primary, expected)

    primary, _ = stop_in_vain(plenty, stop_with_streams_cut)
    ends(primary, expected)

    primary, _ = stop_in_vain(no_room)
    wait_for(lambda: hosts.agents[primary].poll() is not None or db.holdfast("switchover", "--empty-unlogged") and db.primary() != primary, "no switchover")
    ends(primary, [0, 0, 2])


isolate("--mount")
case(steps, settings={"max_prepared_transactions": "2"})
