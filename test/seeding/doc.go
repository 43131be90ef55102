// Package seeding tests seeds and table copies that are interrupted, or that continue on later snapshots.
package seeding
