package pgwire

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
)

// ComputeHMAC is the HMAC of SCRAM-SHA-256.
func ComputeHMAC(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

// FormatMD5Response returns the body of the answer to AuthenticationMD5, for a role's stored hash without its prefix.
func FormatMD5Response(hash string, salt []byte) string {
	response := md5.Sum(append([]byte(hash), salt...))
	return "md5" + hex.EncodeToString(response[:]) + Terminator
}
