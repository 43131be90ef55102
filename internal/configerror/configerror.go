// Package configerror marks the failures that only another configuration resolves. They give exit status 2.
package configerror

import (
	"errors"
	"fmt"
)

// ErrInvalid is wrapped by such a failure.
var ErrInvalid = errors.New("invalid configuration")

// Wrap marks err, unless it is nil.
func Wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}
