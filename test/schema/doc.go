// Package schema tests schema changes and access changes end to end, on clusters of real processes.
package schema
