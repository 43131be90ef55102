const assert = require("node:assert/strict");
const { Client } = require("pg");

async function main() {
  const primary = new Client(process.env.PRIMARY_URL);
  const replica = new Client(process.env.REPLICA_URL);
  await Promise.all([primary.connect(), replica.connect()]);

  for (let number = 0; number < 10; number++) {
    await primary.query("INSERT INTO note VALUES ('node', $1)", [number]);
    const { position } = (await primary.query("SELECT pg_current_wal_insert_lsn() AS position")).rows[0];
    await replica.query("BEGIN");
    await replica.query("SELECT set_config('slipstream.min_lsn', $1, true)", [position]);
    const result = await replica.query({ name: "count", text: "SELECT count(*)::int FROM note WHERE client = $1", values: ["node"] });
    assert.equal(result.rows[0].count, number + 1);
    await replica.query("COMMIT");
  }

  await assert.rejects(replica.query("SET slipstream.min_lsn = 'FFFF/0'; SET slipstream.wait_timeout = 10; TABLE item"), { code: "72000" });
  await assert.rejects(replica.query("SELECT set_config($1, $2, false)", ["slipstream.max_staleness", "banana"]), { code: "22023" });

  // With a row limit the driver sends Flush and Execute until the portal is exhausted.
  assert.equal((await replica.query({ text: "SELECT id FROM item", rows: 64 })).rows.length, 1000);

  const { oid } = (await primary.query("SELECT 'mood'::regtype::oid")).rows[0];
  replica.setTypeParser(oid, (label) => ({ label }));
  assert.deepEqual((await replica.query("SELECT 'glad'::mood")).rows, [{ mood: { label: "glad" } }]);
  await Promise.all([primary.end(), replica.end()]);
  console.log("ok");
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
