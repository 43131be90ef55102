package tablesync

import (
	"context"
	"slices"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/schema"
)

// revisedLog gives the rows of tables that have one of schema.RevisedTable.EarlierLayouts their present columns.
type revisedLog struct {
	apply.Log
	tables map[change.TableID]schema.RevisedTable
}

func (l revisedLog) Next(ctx context.Context) ([]change.Record, error) {
	records, err := l.Log.Next(ctx)
	if err != nil || len(l.tables) == 0 {
		return records, err
	}
	records = slices.Clone(records)
	for index := range records {
		if records[index].Changes, err = rewriteChanges(records[index].Changes, l.reviseChange); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// rewriteChanges returns a copy of encoded in which edit has modified each change.
func rewriteChanges(encoded []byte, edit func(*change.Change) error) ([]byte, error) {
	rewritten := make([]byte, 0, len(encoded))
	err := change.VisitChanges(encoded, func(c *change.Change) error {
		err := edit(c)
		rewritten = c.AppendTo(rewritten)
		return err
	})
	return rewritten, err
}

func (l revisedLog) reviseChange(c *change.Change) (err error) {
	table := l.tables[c.Table]
	var generatedCount int
	switch {
	case c.ChangesCatalog():
		return nil
	case slices.Contains(table.EarlierLayouts, c.Layout):
		c.Layout = table.Layout
	case slices.Contains(table.EarlierGeneratedLayouts, c.Layout):
		c.Layout, generatedCount = table.Projection.From, len(table.Projection.GeneratedNames)
	default:
		return nil
	}
	if c.Old, err = appendMissingValues(c.Old, generatedCount, table.MissingValues); err == nil {
		c.New, err = appendMissingValues(c.New, generatedCount, table.MissingValues)
	}
	return err
}

// appendMissingValues leaves an empty tuple, which stands for none, as it is. missingValues lacks generatedCount of its columns.
func appendMissingValues(tuple change.Tuple, generatedCount int, missingValues [][]byte) (change.Tuple, error) {
	values, err := tuple.Split(nil)
	tuple = slices.Clip(tuple)
	for index := len(values) - generatedCount; index > 0 && index < len(missingValues); index++ {
		if missingValues[index] == nil {
			tuple = tuple.AppendNull()
		} else {
			tuple = tuple.AppendData(missingValues[index])
		}
	}
	return tuple, err
}
