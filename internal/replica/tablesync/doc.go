// Package tablesync moves tables from tablestate.Copying to tablestate.Ready while the engine keeps
// applying and the other tables keep serving. The engine and readers ignore such a table, so
// nothing that happens to it matters until the last step, and a crash only interrupts the copy (package seed).
//
//  1. Note each table's generation, then take a snapshot of a peer or of the primary, at a
//     position P that is not before the engine's.
//  2. When the engine has passed P, copy the tables whose generation is still the same. No DDL
//     lies between the note and P, so the store's definition is the snapshot's.
//  3. A second engine applies their changes after P, never passing the first (catchup.go). Its progress is a backlog.Record in the store.
//  4. Between two commits of the first engine, the second reaches the same position, and the
//     tables become ready if their generation is still the same.
//
// After DDL the steps begin again, but step 2 usually keeps the rows that it has copied (schema/retainedcopy.go).
//
// A table for which a commit has postponed rows begins with step 3 (backlog.go), and so does one with a valid record after a restart.
// No table with a valid record is copied: the record is deleted first.
package tablesync
