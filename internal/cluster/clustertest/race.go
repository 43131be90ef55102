//go:build race

package clustertest

const isRaceEnabled = true
