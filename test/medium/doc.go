// Package medium tests stores in memory on real processes: losing their files, moving them, and damaging what restores them.
package medium
