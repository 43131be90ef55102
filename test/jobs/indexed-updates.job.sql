-- pgbench: -c 16 -j 2 -M prepared -R 20000 -T 900
\set id random(1, 10000000)
UPDATE account SET owner_id = random() * 1e15 WHERE id = :id;
