// Package pgclient has the query helpers for a connection to PostgreSQL, and classifies the errors that a server returns.
package pgclient
