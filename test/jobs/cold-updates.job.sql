-- pgbench: -c 32 -j 2 -M prepared -R 8000 -T 120
-- A Zipf distribution with exponent 0.8, which random_zipfian does not accept.
\set rank int(pow(1 + random(0, 1000000000) / 1e9 * 32.14, 5))
\set id 1 + permute(:rank - 1, 40000000, 7)
UPDATE account SET balance = balance + 1 WHERE id = :id;
