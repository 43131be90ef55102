package schema

import (
	"fmt"
	"testing"
)

func TestViewWithCycleMarkValuesIsReplicated(t *testing.T) {
	t.Parallel()
	var definitionsSQL string
	marks := []string{"TO 'Y' DEFAULT 'N'", "TO varchar(4) 'it''s' DEFAULT varchar(4) '-1'", "TO timestamptz '2020-01-01' DEFAULT NULL",
		"TO int '-1' DEFAULT 0", "TO public.state 'seen' DEFAULT public.state 'new'", "TO 1.5 DEFAULT 0", ""}
	for index, mark := range marks {
		definitionsSQL += fmt.Sprintf(`CREATE OR REPLACE VIEW walk_%d AS WITH RECURSIVE step(n) AS (SELECT 1 UNION ALL SELECT n %% 3 + 1 FROM step)
			CYCLE n SET mark %s USING path SELECT concat(n, mark, pg_typeof(mark), $$ TO 'Y'::text DEFAULT $$) FROM step;`, index, mark)
	}
	p := startPair(t, "CREATE TYPE state AS ENUM ('new', 'seen');"+definitionsSQL)
	for _, repeat := range []func(){func() {}, func() { p.run(definitionsSQL) }, func() { p.seed(p.reader) }} {
		repeat()
		for index := range marks {
			p.checkSameResult(fmt.Sprintf("TABLE walk_%d", index))
		}
	}
}
