import os

import psycopg
import psycopg.sql
from psycopg.types.composite import CompositeInfo, register_composite
from psycopg.types.enum import EnumInfo, register_enum

primary = psycopg.connect(os.environ["PRIMARY_URL"], autocommit=True)
replica = psycopg.connect(os.environ["REPLICA_URL"], target_session_attrs="standby")

# psycopg sends BEGIN before the first statement, and prepares a statement at its sixth use.
for number in range(12):
    primary.execute("INSERT INTO note VALUES ('psycopg', %s)", [number])
    [position] = primary.execute("SELECT pg_current_wal_insert_lsn()::text").fetchone()
    if number % 2:
        replica.execute(psycopg.sql.SQL("SET slipstream.min_lsn = {}").format(position))
    else:
        replica.execute("SELECT set_config('slipstream.min_lsn', %s, true)", [position])
    [count] = replica.execute("SELECT count(*) FROM note WHERE client = %s", ["psycopg"]).fetchone()
    assert count == number + 1, (number, count)
    replica.commit()

try:
    with replica.transaction(), replica.transaction():
        replica.execute("SET LOCAL slipstream.min_lsn = 'FFFF/0'; SET LOCAL slipstream.wait_timeout = 10")
        replica.execute("SELECT count(*) FROM item")
    raise AssertionError("the read was not refused")
except psycopg.Error as error:
    assert error.sqlstate == "72000", error

for with_hold in (False, True):
    with replica.cursor("items", withhold=with_hold) as cursor:
        cursor.execute("SELECT id FROM item WHERE id > %s ORDER BY id", [500])
        if with_hold:
            replica.commit()
        assert [row[0] for row in cursor] == list(range(501, 1001))
    replica.rollback()

with replica.cursor().copy("COPY item TO STDOUT") as copy:
    assert len(list(copy.rows())) == 1000

with replica.pipeline():
    cursors = [replica.execute("SELECT name FROM item WHERE id = %s", [index]) for index in range(1, 21)]
    replica.commit()
assert [cursor.fetchone()[0] for cursor in cursors] == [f"item {index}" for index in range(1, 21)]

# The types are registered with the primary's OIDs, which a binary array and a parameter also carry.
mood = EnumInfo.fetch(primary, "mood")
register_enum(mood, replica)
register_composite(CompositeInfo.fetch(primary, "review"), replica)
for binary in (False, True):
    [[review]] = replica.execute("SELECT ARRAY[(5, %b)::review]", [[mood.enum.glad]], binary=binary).fetchone()
    assert (review.stars, review.moods) == (5, [mood.enum.glad]), review
print("ok")
