// Package migration creates the store's schema slipstream, and upgrades it to this build.
package migration
