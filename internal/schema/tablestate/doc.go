// Package tablestate records for each table whether the store holds its rows.
package tablestate
