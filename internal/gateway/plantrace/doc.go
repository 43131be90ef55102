// Package plantrace scans the query trees that the store prints, for the objects and columns that a query reads.
package plantrace
