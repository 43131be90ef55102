import os

import psycopg

connection = psycopg.connect(os.environ["REPLICA_URL"], autocommit=True, target_session_attrs="read-write")
INSERT = "INSERT INTO note VALUES ('psycopg', %s)"

# psycopg prepares a statement at its sixth use, and deallocates them all after a rollback.
for number in range(0, 48, 4):
    connection.execute(INSERT, [number])
    with connection.transaction(force_rollback=number == 36):
        connection.execute("SELECT count(*) FROM note WHERE client = %s", ["psycopg"])
    connection.cursor().executemany(INSERT, [[number + 1], [number + 2]])
    with connection.cursor().copy("COPY note FROM STDIN") as copy:
        copy.write_row(("psycopg", number + 3))
    row = connection.execute("SELECT count(*), (current_setting('slipstream_gateway.is_routed', true) IS NOT NULL) FROM note WHERE client = %s", ["psycopg"]).fetchone()
    assert row == (number + 4, True), (number, row)
print("ok")
