import assert from 'node:assert/strict'
import { once } from 'node:events'
import pg from 'pg'
import Cursor from 'pg-cursor'

const pool = new pg.Pool({ max: 4, statement_timeout: 120000 })
const client = await pool.connect()
const record = (n) => client.query({ name: 'record', text: 'insert into ledger (n) values ($1)', values: [n] })

await client.query("set app.driver = 'node'; create table node_loads (id serial primary key, extra jsonb)")
await record(1)

await client.query('begin')
await record(2)
await client.query('select gate()')
await record(3)
await client.query('commit')

await record(4)
await Promise.all([...Array(40).keys()].map((n) => pool.query('insert into node_loads (extra) values ($1)', [{ n }])))

// The cursor keeps a portal open with Flush, outside any transaction block.
const cursor = client.query(new Cursor('select extra from node_loads'))
let sum = 0
for (let rows; (rows = await cursor.read(7)).length > 0; ) {
  for (const row of rows) sum += row.extra.n
}
await cursor.close()
assert.equal(sum, 780)
await assert.rejects(client.query('select 1 / $1', [0]), { code: '22012' })
assert.equal((await client.query('show statement_timeout')).rows[0].statement_timeout, '2min')

await client.query('listen node')
const heard = once(client, 'notification')
await pool.query('select pg_notify($1, $2)', ['node', 'loaded'])
assert.equal((await heard)[0].payload, 'loaded')
client.release()
await pool.end()
