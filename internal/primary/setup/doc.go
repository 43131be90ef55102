// Package setup checks a primary's requirements, and installs and removes Slipstream's objects on it.
package setup
