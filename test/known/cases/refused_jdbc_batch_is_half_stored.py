"""A JDBC batch that raises 53300 has stored nothing, so that it can be run again (D2, and the retry in docs/errors.md).

Steps: with autocommit on, which is JDBC's default, executeBatch inserts 2,000 rows of 2 ms each. While it runs, open transactions
take every backend for 11 s. There is no fault. The application runs the batch again after 53300, as the manual says.
Expected: each row is stored once, as directly; or the batch fails with 08007, as a request does of which a part has committed.
Today: it raises 53300, "The statement did not run. Try again later", with hundreds of rows stored. The retry stores those twice.
Cause: the driver sends a Sync after every 256 statements of a batch, and after each if keys with text are returned. Each part queues anew,
and can be refused (internal/proxy/relay/pool.go, ask). Directly a part fails only for its data. The manual's row for JDBC does not warn of it.
"""

import contextlib
import os
import subprocess
import threading
import time

from lib import ask, background, case, failed, need, need_program

PROGRAM = """
import java.sql.*;

public class Batch {
    public static void main(String[] args) throws Exception {
        Connection connection = DriverManager.getConnection(args[0]);
        System.out.println("ready");
        for (int attempt = 0; attempt < 20; attempt++, Thread.sleep(500)) {
            try (PreparedStatement insert = connection.prepareStatement("INSERT INTO scans SELECT ? FROM pg_sleep(0.002)")) {
                for (int n = 0; n < 2000; n++) {
                    insert.setInt(1, n);
                    insert.addBatch();
                }
                insert.executeBatch();
                System.out.println("success");
                return;
            } catch (SQLException e) {
                if (!e.getSQLState().equals("53300")) return;
            }
        }
    }
}
"""
JDBC = os.environ.get("JDBC", "/usr/share/java/postgresql.jar")
BACKENDS = 12


@contextlib.contextmanager
def full_pool(db):
    """Open transactions, all of different shapes, take every backend."""
    over = threading.Event()

    def hold(session, n):
        while failed(ask(session, "BEGIN; SELECT pg_current_xact_id(), 1" + " + 1" * n)) and not over.wait(0.05):
            ask(session, "ROLLBACK")
        over.wait()
        ask(session, "ROLLBACK")

    sessions = [db.connect() for _ in range(0 if os.environ.get("CONTROL") else BACKENDS + 4)]
    holders = [background(hold, session, n) for n, session in enumerate(sessions)]
    time.sleep(7)
    yield
    over.set()
    for holder in holders:
        holder.result()


def steps(db):
    need_program(["java", "-version"], "a JDK (Debian: default-jdk-headless)")
    need(os.path.exists(JDBC), "install JDBC (Debian: libpostgresql-jdbc-java), or name its jar in JDBC")
    db.setup("CREATE TABLE scans (n int)")
    (db.root / "Batch.java").write_text(PROGRAM)
    url = "jdbc:postgresql://{host}:{port}/{dbname}?sslmode=disable&user={user}&password={password}".format(**db.login())
    with subprocess.Popen(["java", "-cp", JDBC, db.root / "Batch.java", url], text=True, stdout=subprocess.PIPE) as java:
        need(java.stdout.readline() == "ready\n", "JDBC could not connect")
        time.sleep(1)
        with full_pool(db):
            time.sleep(9)
        java.communicate(timeout=40)
    twice = db.once("SELECT count(*) - count(DISTINCT n) FROM scans")
    assert twice == 0, f"{twice} rows are stored twice, after a retry for 53300"


case(steps, direct=True, backends=BACKENDS)
