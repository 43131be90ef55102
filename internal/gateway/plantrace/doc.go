// Package plantrace interprets what a store's backend writes to the server log: the reports of the store's functions,
// and the query trees, which show the objects and columns that a query reads.
package plantrace
