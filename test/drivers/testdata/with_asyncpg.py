import asyncio

import asyncpg


async def main():
    # The pool resets each connection with UNLISTEN, CLOSE ALL, RESET ALL and an unlock.
    async with asyncpg.create_pool(min_size=2, max_size=2, server_settings={"app.driver": "asyncpg"}) as pool:
        await pool.execute("create type asyncpg_state as enum ('open', 'done');"
                           "create table asyncpg_loads (id int primary key, states asyncpg_state[])")
        async with pool.acquire() as conn:
            record = await conn.prepare("insert into ledger (n) values ($1)")
            await record.fetch(1)
            async with conn.transaction():
                await record.fetch(2)
                rows = await conn.cursor("select generate_series(1, 100)")
                first = await rows.fetch(30)
                await conn.execute("select gate()")
                assert [r[0] for r in first + await rows.fetch(100)] == list(range(1, 101))
                await record.fetch(3)

        await pool.execute("insert into ledger (n) values ($1)", 4)
        await pool.copy_records_to_table("asyncpg_loads", records=[(n, ["open"]) for n in range(100)])
        await pool.executemany("update asyncpg_loads set states = $1 where id = $2", [(["open", "done"], n) for n in range(10)])
        async with pool.acquire() as conn:
            query = "select * from asyncpg_loads where id = $1"
            assert await conn.fetchval(query, 3, column=1) == ["open", "done"]
            await pool.execute("alter table asyncpg_loads add city text default 'Oslo'")
            assert await conn.fetchval(query, 3, column=2) == "Oslo"

            heard = asyncio.Queue()
            await conn.add_listener("asyncpg", lambda *event: heard.put_nowait(event[-1]))
            await pool.execute("notify asyncpg, 'loaded'")
            assert await asyncio.wait_for(heard.get(), 30) == "loaded"


asyncio.run(main())
