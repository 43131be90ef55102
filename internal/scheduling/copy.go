package scheduling

import "golang.org/x/sync/errgroup"

const (
	maxBulkRoutines      = 16
	minParallelCopyBytes = 4 << 20
)

// NewBulkGroup returns a group for dividing the work on one large value among the processors.
func NewBulkGroup() *errgroup.Group {
	var group errgroup.Group
	group.SetLimit(CountBulkRoutines())
	return &group
}

// CountBulkRoutines returns the limit of NewBulkGroup.
func CountBulkRoutines() int { return min(maxBulkRoutines, GetCount()) }

// AppendParts appends parts to output. Large ones are copied in parallel, because the page faults of new memory take several times longer than the copy.
func AppendParts(output []byte, parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if len(output)+size > cap(output) {
		output = append(MakeBuffer(0, len(output)+size), output...) // slices.Grow would touch every page.
	}
	if size < minParallelCopyBytes {
		for _, part := range parts {
			output = append(output, part...)
		}
		return output
	}
	group := NewBulkGroup()
	for _, part := range parts {
		output = output[:len(output)+len(part)]
		target := output[len(output)-len(part):]
		group.Go(func() error {
			copy(target, part)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	return output
}
