package schema

import (
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/testsupport"
)

func TestConstantIsRefusedOnlyIfItsTextIsRounded(t *testing.T) {
	t.Parallel()
	const definitionsSQL = `
		CREATE VIEW exact AS SELECT concat(seg_lower('1.25 .. 2.5'), '1436-4522'::issn::ean13) AS value;
		CREATE VIEW rounded_seg AS SELECT seg_lower('1.2345678'); CREATE VIEW rounded_issn AS SELECT '9771436452053'::issn::ean13`
	p := startPair(t, "CREATE EXTENSION seg; CREATE EXTENSION isn;"+definitionsSQL)
	for _, sql := range []string{"SELECT", "DROP VIEW exact, rounded_seg, rounded_issn;" + definitionsSQL} {
		p.run(sql)
		p.checkSameResult("TABLE exact")
		p.checkRefused("TABLE rounded_seg", "cannot give the exact text")
		p.checkRefused("TABLE rounded_issn", "cannot give the exact text")
	}
}

func TestKnownIssueConstantsWithInexactText(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION seg;
		CREATE VIEW in_array AS SELECT seg_lower(('{1.2345678}'::seg[])[1])::text; CREATE VIEW negative_nan AS SELECT float8send('-NaN')::text`)
	for _, view := range []string{"in_array", "negative_nan"} {
		var err error
		if expected, actual := p.queryLines(p.primary, "TABLE "+view), p.queryLines(p.reader, "TABLE "+view); !slices.Equal(actual, expected) {
			err = fmt.Errorf("the store has %s, expected %s", actual, expected)
		}
		testsupport.ExpectKnownIssue(t, "A few constants lose digits or a sign", `has \[(1\.23457|\\x7ff8)`, err)
	}
}
