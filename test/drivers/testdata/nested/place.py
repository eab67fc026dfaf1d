"""Places orders at once, each on a connection of its own, as nested_test.go describes. Arguments: the driver, and the orders."""

import asyncio
import contextlib
import os
import sys

INSERT = "insert into parts values (%s, %s) returning clock_timestamp()"


class GiveUp(Exception):
    pass


def by_savepoints(conn, order, error, insert=INSERT):
    cursor = conn.cursor()
    cursor.execute(insert, (order, "outer"))
    cursor.execute("savepoint a")
    cursor.execute(insert, (order, "undone"))
    cursor.execute("rollback to a")
    try:
        cursor.execute(insert, (order, "optional"))
    except error:
        cursor.execute("rollback to a")
    cursor.close()
    conn.commit()


def with_psycopg2():
    import psycopg2

    return lambda order: by_savepoints(psycopg2.connect(""), order, psycopg2.Error)


def with_odbc():
    import pyodbc

    env = os.environ
    pyodbc.pooling = False
    login = dict(driver="PostgreSQL Unicode", server=env["PGHOST"], port=env["PGPORT"], database=env["PGDATABASE"], uid=env["PGUSER"], pwd=env["PGPASSWORD"])
    return lambda order: by_savepoints(pyodbc.connect(**login), order, pyodbc.Error, INSERT % ("?", "?"))


def with_psycopg3(mode=contextlib.nullcontext):
    import psycopg

    def place(order):
        conn = psycopg.connect(autocommit=True, prepare_threshold=0)
        with mode(conn), conn.transaction():
            conn.execute(INSERT, (order, "outer")).fetchone()
            with conn.transaction():
                conn.execute(INSERT, (order, "undone")).fetchone()
                raise psycopg.Rollback
            with contextlib.suppress(psycopg.Error), conn.transaction():
                conn.execute(INSERT, (order, "optional"))

    return place


def with_psycopg3_pipeline():
    return with_psycopg3(lambda conn: conn.pipeline())


def with_asyncpg():
    import asyncpg

    async def place(order):
        conn, insert = await asyncpg.connect(ssl=False), INSERT % ("$1", "$2")
        async with conn.transaction():
            await conn.fetch(insert, order, "outer")
            with contextlib.suppress(GiveUp):
                async with conn.transaction():
                    await conn.fetch(insert, order, "undone")
                    raise GiveUp
            with contextlib.suppress(asyncpg.PostgresError):
                async with conn.transaction():
                    await conn.fetch(insert, order, "optional")

    return lambda order: asyncio.run(place(order))


def with_sqlalchemy():
    import sqlalchemy as sa
    from sqlalchemy import orm

    engine, insert = sa.create_engine("postgresql+psycopg2://", future=True, poolclass=sa.pool.NullPool), sa.text(INSERT % (":order", ":part"))

    def place(order):
        with orm.Session(engine) as session, session.begin():
            session.execute(insert, dict(order=order, part="outer"))
            with contextlib.suppress(GiveUp), session.begin_nested():
                session.execute(insert, dict(order=order, part="undone"))
                raise GiveUp
            with contextlib.suppress(sa.exc.DBAPIError), session.begin_nested():
                session.execute(insert, dict(order=order, part="optional"))

    return place


def with_django():
    import django
    from django.conf import settings
    from django.db import Error, connection, transaction

    settings.configure(DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}})
    django.setup()

    def place(order):
        with transaction.atomic():
            connection.cursor().execute(INSERT, (order, "outer"))
            with transaction.atomic():
                connection.cursor().execute(INSERT, (order, "undone"))
                rows = connection.chunked_cursor()
                rows.execute("select 1")
                with contextlib.suppress(Exception):  # as the finaliser of an abandoned iterator() does
                    rows.close()
                transaction.set_rollback(True)
            with contextlib.suppress(Error), transaction.atomic():
                connection.cursor().execute(INSERT, (order, "optional"))

    return place


def outcome(order):
    try:
        place_order(order)
        return f"{order} ok"
    except Exception as error:
        return f"{order} {error!r}"


place_order, orders = globals()["with_" + sys.argv[1]](), sys.argv[2:]
for order in orders:
    if os.fork() == 0:
        os.write(1, outcome(order).encode() + b"\n")
        os._exit(0)
for _ in orders:
    os.wait()
