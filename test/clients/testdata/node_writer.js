const assert = require("node:assert/strict");
const { Client } = require("pg");

async function main() {
  const client = new Client(process.env.REPLICA_URL);
  await client.connect();
  const insert = (number) => client.query({ name: "insert", text: "INSERT INTO note VALUES ('node', $1)", values: [number] });
  const count = async () =>
    (await client.query({ name: "count", text: "SELECT count(*)::int, (current_setting('slipstream_gateway.is_routed', true) IS NOT NULL) AS replica FROM note WHERE client = 'node'" })).rows[0];

  for (let number = 0; number < 20; number += 2) {
    await client.query("BEGIN");
    await insert(number);
    assert.deepEqual(await count(), { count: number + 1, replica: false });
    await client.query("COMMIT");
    await insert(number + 1);
    assert.deepEqual(await count(), { count: number + 2, replica: true });
  }
  await assert.rejects(insert(0), { code: "23505" });
  // With a row limit the driver sends Flush and Execute until the portal is exhausted.
  assert.equal((await client.query({ text: "DELETE FROM note WHERE client = 'node' RETURNING number", rows: 3 })).rows.length, 20);
  assert.deepEqual(await count(), { count: 0, replica: true });
  await client.end();
  console.log("ok");
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
