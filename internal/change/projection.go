package change

// Projection removes stored generated columns from rows. A store computes those, and compares them with the primary's.
// Sources send them for the tables of capture.GeneratedPublicationNames, and do not say which columns they are.
// The rows of a load have that layout too, but must not be projected, because their values can be older than the expressions.
type Projection struct {
	// From is the layout with those columns, and To the one without.
	From, To Layout
	// IsGenerated has an element for each column of From.
	IsGenerated []bool
	// GeneratedNames are those of the generated columns, in their order.
	GeneratedNames []string
}

// Apply returns row itself unless it is a well-formed row of p.From. p can be nil.
func (p *Projection) Apply(row *Change) *Change { return p.selectColumns(row, false) }

// SelectGenerated is Apply for the columns that Apply removes.
func (p *Projection) SelectGenerated(row *Change) *Change { return p.selectColumns(row, true) }

func (p *Projection) selectColumns(row *Change, isGenerated bool) *Change {
	if p == nil || row.Layout != p.From {
		return row
	}
	projected := *row
	projected.Layout = p.To
	for _, tuple := range []*Tuple{&projected.Old, &projected.New} {
		if len(*tuple) == 0 {
			continue
		}
		values, err := tuple.Split(make([]Value, 0, len(p.IsGenerated)))
		if err != nil || len(values) != len(p.IsGenerated) {
			return row
		}
		*tuple = make(Tuple, 0, len(*tuple))
		for index, value := range values {
			if p.IsGenerated[index] == isGenerated {
				*tuple = append(*tuple, value...)
			}
		}
	}
	return &projected
}
