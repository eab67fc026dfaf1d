// A pg-boss job queue. "migrate" makes its tables, "work" runs jobs, and "enqueue"
// stores a request and its job in one transaction for each line of input.
import { createInterface } from "node:readline";
import pg from "pg";
import PgBoss from "pg-boss";

const [command] = process.argv.slice(2);
const connectionString = process.env.DATABASE_URL;
const pool = new pg.Pool({ connectionString }).on("error", console.error);
const boss = new PgBoss({ connectionString, supervise: command === "work", schedule: command === "work" }).on("error", console.error);

// transaction gives its function a connection, and the option by which pg-boss uses that.
async function transaction(work) {
  const client = await pool.connect();
  try {
    await client.query("BEGIN");
    const result = await work(client, { db: { executeSql: (text, values) => client.query(text, values) } });
    await client.query("COMMIT");
    return result;
  } catch (error) {
    await client.query("ROLLBACK");
    throw error;
  } finally {
    client.release();
  }
}

const deliver = (job) =>
  transaction(async (client, within) => {
    await client.query("insert into deliveries (job_id, request_id) values ($1, $2)", [job.id, job.data.request]);
    await boss.complete("delivery", job.id, null, within);
  });

const enqueue = (token) =>
  transaction(async (client, within) => {
    const request = (await client.query("insert into requests (token) values ($1) returning id", [token])).rows[0].id;
    return [request, await boss.send("delivery", { token, request }, within)];
  });

const commands = {
  async migrate() {
    await boss.createQueue("delivery");
    await pool.query(`
      create table requests (id bigserial primary key, token text not null);
      create table deliveries (id bigserial primary key, job_id uuid not null, request_id bigint not null references requests)`);
    process.exit();
  },
  async work() {
    for (let i = 0; i < 8; i++) await boss.work("delivery", { pollingIntervalSeconds: 0.5 }, ([job]) => deliver(job));
  },
  async enqueue() {
    for await (const token of createInterface({ input: process.stdin })) {
      console.log(await enqueue(token).then((seen) => ["ok", ...seen].join(" "), (error) => `error ${JSON.stringify(error.message)}`));
    }
    process.exit();
  },
};
await boss.start();
await commands[command]();
