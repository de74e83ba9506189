// Runs one round for each line of input. See runRound in ../drivers_test.go.
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import pg from "pg";

const cancelIntervalMilliseconds = 200;
const accountId = Number(process.argv[2]);
// The test cluster has its own certificate authority.
const client = new pg.Client({ ssl: { rejectUnauthorized: false } });

/**
 * @param {pg.QueryConfig} query
 * @returns {Promise<string | undefined>} The SQLSTATE with which query fails.
 */
function getSqlState(query) {
  return client.query(query).then(() => "", (/** @type {pg.DatabaseError} */ error) => error.code);
}

/** @returns {Promise<string | undefined>} The SQLSTATE of a canceled statement. */
async function cancelSleep() {
  const result = getSqlState({ text: "SELECT pg_sleep(60)" });
  while ((await Promise.race([result, setTimeout(cancelIntervalMilliseconds, null)])) === null) {
    // The type declarations omit the driver's cancellation.
    const canceler = /** @type {any} */ (new pg.Client({ ssl: false }));
    canceler.cancel(client, /** @type {any} */ (client)._getActiveQuery());
    await once(canceler.connection.stream, "close");
  }
  return result;
}

await client.connect();
await client.query("SET search_path = app; SET TIME ZONE 'Asia/Tokyo'");
for await (const line of createInterface({ input: process.stdin })) {
  const insert = {
    name: "insert",
    text: "INSERT INTO notes (customer_id, tenant_id, account_id, moods) VALUES ($1, $1, $2, $3)",
    values: [Number(line), accountId, ["sad", "happy"]],
  };
  await client.query(insert);
  const duplicate = await getSqlState(insert);
  const { rows } = await client.query({ name: "list", text: "SELECT moods::text[], created::text FROM notes WHERE account_id = $1", values: [accountId] });
  console.log([rows.length, rows.at(-1).moods.join(","), rows.at(-1).created, duplicate, await cancelSleep()].join("|"));
}
await client.end();
