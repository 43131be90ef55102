// Package knownissues has the expected failures of docs/known-issues.md that belong to no other test's cluster.
package knownissues
