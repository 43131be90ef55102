// Package heap lets several sessions load one table without WAL, and writes each of its pages once.
//
// PostgreSQL does that only for the one transaction that has truncated the table. So each session copies a batch of rows into a
// temporary table with the same layout, and this package appends that table's pages to the files of the real one. It gives them
// their new block numbers, checksums and TOAST table, and freezes their rows.
//
//  1. The server reads no page of the table, of its TOAST table or of their maps from Open until Finish has returned. So it has none in a buffer.
//  2. The table has no index, and that of its TOAST table is not used before Finish has rebuilt it.
//  3. A page is written once, beyond the lengths that Sync has returned. Restore removes what follows them.
//  4. A batch fails unless its pages have as many rows as the server has reported, and all chunks of their TOAST values.
//  5. After a failed batch, the files can have any of its rows, and gaps.
package heap
