"""Under Patroni, a namesake acknowledges nothing for a member whose own server is up and says that it streams (P1).

Steps: with use_slots off, the synchronous standby's WAL receiver stands still, and a clone that is no member streams with its name: first beside its sender, then in its place.
Then the member follows the clone, and so gets the log for a while, until it stands still again. A client of a proxy writes each time.
Expected: each write waits for the member, and is acknowledged once that has it.
Before the fix: the clone's word was taken once the member's sender had gone.
Versions: 15 and 18
"""

import signal

from lib import HOLDFAST, SPARE_PORT, Patroni, ask, background, case, failed, give_credential, need_patroni, send_signal, value, wait_for, within

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}
NO_SLOTS = {"use_slots": False, "parameters": {"wal_keep_size": "1GB", "unix_socket_directories": "", "shared_buffers": "32MB"}}


def steps(db):
    cluster, config = Patroni(db, postgresql=NO_SLOTS), db.root / "proxy.toml"
    config.write_text((db.root / "db1.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])
    wait_for(lambda: not failed(db.once("CREATE TABLE IF NOT EXISTS t (form text)", **LOGIN)), "the proxy does not serve")
    (primary,) = cluster.having("primary")
    server = cluster.connect(primary)
    cluster.hold(primary)
    name = value(server, "SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'")
    db.freeze([process.pid for other, process in cluster.members.items() if other != primary])
    member, named = cluster.connect(name), f"FROM pg_stat_replication WHERE application_name = '{name}' AND state = 'streaming'"
    own_sender = value(server, f"SELECT pid {named}")

    def source(port):
        return f"host=127.0.0.1 port={port} user=replicator password=secret application_name={name}"

    db.pg("pg_basebackup", "-D", "clone", "-R", "-N", "-c", "fast", "-d", source(cluster.address(primary, 0).partition(":")[2]), programs=db.programs)
    db.cleanup.callback(db.pg, "pg_ctl", "stop", "-D", "clone", "-m", "immediate", programs=db.programs, check=False)
    own_files = " ".join(f"-c {kind}_file={db.shared}/clone/pg_{kind}.conf" for kind in ("hba", "ident"))
    db.pg("pg_ctl", "start", "-D", "clone", "-l", "clone.log", "-o", f"-p {SPARE_PORT + 1} -c cluster_name={name} {own_files}", programs=db.programs)
    wait_for(lambda: value(server, f"SELECT count(*) {named}") == 2, "the clone does not stream")

    def waits_for_the_member(form, meanwhile=lambda: None):
        client = db.connect(**LOGIN)
        for _ in range(20):
            client.execute("INSERT INTO t VALUES ('before')")
        receiver = [value(member, "SELECT pid FROM pg_stat_wal_receiver")]
        db.cleanup.callback(send_signal, signal.SIGCONT, receiver)
        db.freeze(receiver)
        meanwhile()
        write = background(ask, client, f"INSERT INTO t VALUES ('{form}')")
        wait_for(lambda: value(server, "SELECT max(flush_lsn) >= pg_current_wal_flush_lsn() " + named), "the clone does not confirm the log")
        assert not within(1.5, write.done), f"{form}: the member lacks the write, and its client was told {write.result()}"
        db.thaw(receiver)
        assert not failed(write.result()), f"{form}: once the member went on, the write got {write.result()}"

    waits_for_the_member("beside its sender")
    waits_for_the_member("in its place", lambda: server.execute(f"SELECT pg_terminate_backend({own_sender}, 10000)"))
    for sql in f"ALTER SYSTEM SET primary_conninfo = '{source(SPARE_PORT + 1)}'", "SELECT pg_reload_conf()":
        member.execute(sql)
    wait_for(lambda: ask(member, "SELECT max(sender_port) FROM pg_stat_wal_receiver WHERE status = 'streaming'") == SPARE_PORT + 1, "the member does not follow the clone")
    waits_for_the_member("as its upstream")


case(steps, before=need_patroni, replicas=0)
