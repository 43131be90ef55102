// Package slot claims, adopts and drops a relay's replication slots, and keeps their copies on the primary's standbys.
package slot
