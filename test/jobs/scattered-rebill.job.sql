UPDATE account SET balance = balance + 1 WHERE id = ANY (ARRAY(SELECT 1 + (random() * 39999999)::bigint FROM generate_series(1, 500000)));
