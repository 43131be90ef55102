// Package access tests that a running replica gives its clients the primary's settings and access rules.
package access
