// Package pgwire reads and writes the messages of the PostgreSQL wire protocol for a node that serves clients.
package pgwire
