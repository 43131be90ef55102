// Package clone tests, on real processes, the replicas that seed with the files of a peer.
package clone
