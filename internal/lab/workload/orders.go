package workload

import (
	"fmt"
	"strings"
)

// orderRatePerWriter is ratePerWriter for a dataset with Orders.
const orderRatePerWriter = 300

// orderSchemaSQL has 17 indexes on four tables. The update of a product changes no indexed column, and that of an order does.
const orderSchemaSQL = `
	CREATE TABLE freight.product (id integer PRIMARY KEY, sku text NOT NULL UNIQUE, name text NOT NULL, category integer NOT NULL, price numeric(12, 2) NOT NULL,
		sold_count bigint NOT NULL DEFAULT 0, sold_at timestamptz, attributes jsonb NOT NULL) WITH (fillfactor = 70);
	CREATE INDEX ON freight.product (category, price);
	CREATE TABLE freight.sales_order (number bigint PRIMARY KEY, reference uuid NOT NULL UNIQUE, customer_id integer NOT NULL, status text NOT NULL,
		total numeric(12, 2) NOT NULL, currency text NOT NULL, email text NOT NULL, created_at timestamptz NOT NULL, updated_at timestamptz NOT NULL,
		labels jsonb NOT NULL, receipt jsonb NOT NULL);
	CREATE INDEX ON freight.sales_order (customer_id, created_at);
	CREATE INDEX ON freight.sales_order (status, updated_at);
	CREATE INDEX ON freight.sales_order (lower(email));
	CREATE INDEX ON freight.sales_order USING gin (labels jsonb_path_ops);
	CREATE TABLE freight.order_line (order_number bigint, line_number integer, reference uuid NOT NULL UNIQUE, product_id integer NOT NULL, sku text NOT NULL,
		name text NOT NULL, quantity integer NOT NULL, price numeric(12, 2) NOT NULL, tax numeric(12, 2) NOT NULL, warehouse integer NOT NULL, due_on date NOT NULL,
		created_at timestamptz NOT NULL, attributes jsonb NOT NULL, PRIMARY KEY (order_number, line_number));
	CREATE INDEX ON freight.order_line (product_id, created_at);
	CREATE INDEX ON freight.order_line (sku);
	CREATE INDEX ON freight.order_line (warehouse, due_on);
	CREATE INDEX ON freight.order_line ((attributes ->> 'brand'));
	CREATE TABLE freight.payment (order_number bigint PRIMARY KEY, token text NOT NULL UNIQUE, amount numeric(12, 2) NOT NULL,
		paid_at timestamptz NOT NULL, response jsonb NOT NULL);`

// fillProductsSQL takes the number of products, which is that of the customers.
const fillProductsSQL = `
	INSERT INTO freight.product (id, sku, name, category, price, attributes)
	SELECT n, 'SKU-' || upper(left(hash, 12)), 'Product ' || n || ' of the series ' || right(hash, 6), n % 300, 1 + n * 37 % 50000 / 100.0,
		jsonb_build_object('brand', 'Brand ' || n % 997, 'color', (ARRAY['black', 'white', 'red', 'navy blue'])[1 + n % 4], 'fragile', n % 7 = 0,
			'size_cm', jsonb_build_object('width', n % 120, 'height', n % 45 + 0.5, 'depth', n % 33), 'weight_kg', round(n % 900 / 7.0, 3),
			'image', 'https://images.example.com/products/' || hash || '.jpg', 'tags', jsonb_build_array('tag-' || n % 50, 'tag-' || n % 41, 'imported'),
			'tariff_code', (8400000000 + n * 7919 % 1000000)::text, 'origin', 'Plant ' || n % 23)
	FROM generate_series(0, $1::integer - 1) n, md5(n::text) hash`

// formatOrderSQL adds 15 wide rows to a booking: it inserts an order, 11 lines and a payment, and updates a product and one of the writer's earlier orders.
// The receipt is large enough for compression. A tenth of the products get 56% of the lines. Unreferenced updates run last,
// so every order locks its customer before its product.
func (d Dataset) formatOrderSQL() string {
	return strings.Replace(bookingSQL, "), event AS (", fmt.Sprintf(`), line AS (
		INSERT INTO freight.order_line SELECT $1::bigint, line_number, gen_random_uuid(), id, sku, name, 1 + ($3 + line_number) %% 5, price, price * 0.19,
			($3 + id) %% 40, current_date + $3 %% 14, now(), attributes || jsonb_build_object('route', $4::text, 'discount', $3 %% 30 / 100.0)
		FROM (SELECT line_number, (random() ^ 4 * %[1]d)::bigint * 7919 %% %[1]d AS id FROM generate_series(1, 11) line_number OFFSET 0) drawn,
			LATERAL (SELECT sku, name, price, attributes FROM freight.product WHERE id = drawn.id OFFSET 0) product
		RETURNING *
	), placed AS (
		INSERT INTO freight.sales_order SELECT $1, gen_random_uuid(), $2, 'placed', sum(price * quantity), 'EUR', 'Customer.' || $2::integer || '@example.com', now(), now(),
			jsonb_build_object('route', $4::text, 'campaign', $3 %% 200), jsonb_build_object('items', jsonb_agg(attributes) FILTER (WHERE line_number <= 6))
		FROM line RETURNING reference, total
	), paid AS (
		INSERT INTO freight.payment SELECT $1, md5(reference::text), total, now(), jsonb_build_object('status', 'captured', 'reference', reference, 'amount', total,
			'card', jsonb_build_object('network', 'visa', 'last_digits', $3 %% 10000, 'expires', '12/30'), 'risk', jsonb_build_object('score', $3 %% 100, 'reviewed', false))
		FROM placed
	), shipped AS (
		UPDATE freight.sales_order SET status = 'shipped', updated_at = now() WHERE number = $1 - 100
	), sold AS (
		UPDATE freight.product SET sold_count = sold_count + 1, sold_at = now() WHERE id = (SELECT product_id FROM line WHERE line_number = 1)
	), event AS (`, d.CustomerCount), 1)
}
