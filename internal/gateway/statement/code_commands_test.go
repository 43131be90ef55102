package statement

import "testing"

func TestFindCommands(t *testing.T) {
	for code, expected := range map[string]CodeCommands{
		"BEGIN -- prepare it\n RETURN (SELECT close FROM quote FETCH FIRST 1 ROW ONLY); END": 0,
		"DECLARE low int; close int; BEGIN close := 1; move = 2; END":                        0,
		"SELECT CASE WHEN a THEN close ELSE move END; SELECT 'a close call'":                 0,
		"BEGIN EXECUTE 'SELECT close FROM quote'; END":                                       0,
		"BEGIN IF a THEN CLOSE c; END IF; END":                                               MovesCursor | RunsDirectly,
		"BEGIN CASE a WHEN 1 THEN MOVE CASE WHEN b THEN 1 END FROM c; END CASE; END":         MovesCursor | RunsDirectly,
		"<<outer>> DECLARE a int; BEGIN LOOP /* next */ FETCH c INTO a; END LOOP; END":       MovesCursor | RunsDirectly,
		"DECLARE BEGIN CLOSE c; BEGIN NULL; END; END":                                        MovesCursor | RunsDirectly,
		"DECLARE c CURSOR FOR SELECT; MOVE held; SELECT 1":                                   MovesCursor | RunsDirectly,
		"DO LANGUAGE plpgsql $$ BEGIN PREPARE p AS SELECT; END $$":                           PreparesStatement | RunsDirectly,
		"PREPARE p AS SELECT 1 AS end":                                                       PreparesStatement | RunsDirectly,
		`DO E'BEGIN\n DEALLOCATE p; END'`:                                                    PreparesStatement | RunsDirectly,
		"BEGIN EXECUTE format('DEALLOCATE %I', name); EXECUTE 'EXECUTE p'; END":              PreparesStatement,
	} {
		if actual := FindCommands(code, Dialect{}); actual != expected {
			t.Errorf("FindCommands(%q) = %04b, expected %04b", code, actual, expected)
		}
	}
}
