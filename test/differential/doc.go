// Package differential compares replicas with a physical standby under generated schemas, roles, settings, writes and queries.
package differential
