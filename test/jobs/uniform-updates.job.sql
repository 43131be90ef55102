-- pgbench: -c 16 -j 2 -M prepared -R 20000 -T 900
\set id random(1, 10000000)
UPDATE account SET balance = balance + 1 WHERE id = :id;
