package admin

import (
	"crypto/sha256"
	"crypto/subtle"
)

// AreTokensEqual takes a time that depends on neither token's content.
func AreTokensEqual(expected, actual string) bool {
	expectedHash, actualHash := sha256.Sum256([]byte(expected)), sha256.Sum256([]byte(actual))
	return subtle.ConstantTimeCompare(expectedHash[:], actualHash[:]) == 1
}
