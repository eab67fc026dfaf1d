"""A borrower from a HikariCP pool never works in the schema, or at the isolation level, of the one before (B15, J1, J2).

Steps: a pool has the schema `public` and the level serializable, and otherwise HikariCP's and JDBC's defaults. One request calls
setSchema("tenant") and setTransactionIsolation(READ_COMMITTED), works, and closes its connection while open transactions have every
backend for 11 s. There is no fault. Afterwards the next request borrows a connection, and inserts an order.
Expected: the order is in public.orders and ran at serializable, as directly, or that request gets an error.
Before the fix: it sees no error, its order is in tenant.orders, and it ran at read committed.
Cause: close() resets the level by `SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL ...`, which needs a backend and gets
53300. A server fails that only on a dead connection. HikariCP discards a connection for class 08 and 57P0x, but not for 53300, so it skips
the rest of the reset and lends the connection as it is. internal/proxy/relay/poolreset.go, answersReset, and assign.go spare
DISCARD ALL, SET search_path and custom settings, but not the two statements with which JDBC sets the level and the read-only mode.
"""

import contextlib
import glob
import os
import subprocess
import threading
import time

from lib import ask, background, case, failed, need, need_program

PROGRAM = """
import com.zaxxer.hikari.*;
import java.sql.*;

public class Pool {
    public static void main(String[] args) throws Exception {
        HikariConfig config = new HikariConfig();
        config.setJdbcUrl(args[0]);
        config.setMaximumPoolSize(1);
        config.setSchema("public");
        config.setTransactionIsolation("TRANSACTION_SERIALIZABLE");
        HikariDataSource pool = new HikariDataSource(config);
        try (Connection first = pool.getConnection()) {
            first.setSchema("tenant");
            first.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
            first.createStatement().execute("SELECT count(*) FROM orders");
            step("worked");
        } catch (SQLException e) {
            System.err.println("the first request: " + e.getSQLState());
        }
        step("closed");
        try (Connection next = pool.getConnection()) {
            next.createStatement().execute("INSERT INTO orders VALUES (current_setting('transaction_isolation'))");
            System.out.println("success");
        } catch (SQLException e) {
            System.out.println("failure");
        }
        System.exit(0);
    }

    static void step(String name) throws Exception {
        System.out.println(name);
        System.in.read();
    }
}
"""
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
    folders = [*os.environ.get("JARS", "").split(":"), "/usr/share/java"]
    jars = [[path for folder in folders for path in glob.glob(f"{folder}/{name}.jar")] for name in ("postgresql", "HikariCP", "slf4j-api")]
    need(all(jars), "install JDBC and HikariCP (Debian: libpostgresql-jdbc-java libhikaricp-java), or name their folders in JARS")
    db.setup("CREATE SCHEMA tenant", "CREATE TABLE public.orders (level text)", "CREATE TABLE tenant.orders (level text)")
    (db.root / "Pool.java").write_text(PROGRAM)
    url = "jdbc:postgresql://{host}:{port}/{dbname}?sslmode=disable&user={user}&password={password}".format(**db.login())
    with subprocess.Popen(["java", "-cp", ":".join(found[0] for found in jars), db.root / "Pool.java", url], text=True, bufsize=1,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as java:
        need(java.stdout.readline() == "worked\n", "the first request failed")
        with full_pool(db):
            java.stdin.write("\n")
            need(java.stdout.readline() == "closed\n", "the first request did not end")
        told = java.communicate("\n")[0].strip()
    stored = db.once("SELECT array(SELECT tableoid::regclass || ' at ' || level FROM (SELECT tableoid, * FROM public.orders"
                     " UNION ALL SELECT tableoid, * FROM tenant.orders) AS o)")
    assert (told, stored) in [("success", ["orders at serializable"]), ("failure", [])], f"the next borrower saw {told}, and stored {stored}"


case(steps, direct=True, backends=BACKENDS)
