import pg from 'pg'

async function place(order) {
  const client = new pg.Client()
  const insert = (part) => client.query('insert into parts values ($1, $2) returning clock_timestamp()', [order, part])
  await client.connect()
  try {
    await client.query('begin')
    await insert('outer')
    await client.query('savepoint a')
    await insert('undone')
    await client.query('rollback to a')
    await insert('optional').catch(() => client.query('rollback to a'))
    await client.query('commit')
    return 'ok'
  } finally {
    await client.end()
  }
}

await Promise.all(process.argv.slice(2).map(async (order) => console.log(order, await place(order).catch((error) => error.message))))
