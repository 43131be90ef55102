// Package description is the format in which the primary describes its objects: payloads, their entries and definitions.
// It has no access to a store.
package description
