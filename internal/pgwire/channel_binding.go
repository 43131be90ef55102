package pgwire

import (
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
)

var (
	signatureHashes = map[x509.SignatureAlgorithm]crypto.Hash{
		x509.MD5WithRSA: crypto.SHA256, x509.SHA1WithRSA: crypto.SHA256, x509.ECDSAWithSHA1: crypto.SHA256,
		x509.SHA256WithRSA: crypto.SHA256, x509.ECDSAWithSHA256: crypto.SHA256,
		x509.SHA384WithRSA: crypto.SHA384, x509.ECDSAWithSHA384: crypto.SHA384,
		x509.SHA512WithRSA: crypto.SHA512, x509.ECDSAWithSHA512: crypto.SHA512,
	}
	// pssHashes has the hash algorithms of RSASSA-PSS by their OID. The default is SHA-1.
	pssHashes = map[string]crypto.Hash{
		"": crypto.SHA256, "1.3.14.3.2.26": crypto.SHA256, "2.16.840.1.101.3.4.2.4": crypto.SHA224,
		"2.16.840.1.101.3.4.2.1": crypto.SHA256, "2.16.840.1.101.3.4.2.2": crypto.SHA384, "2.16.840.1.101.3.4.2.3": crypto.SHA512,
	}
)

const pssSignatureOID = "1.2.840.113549.1.1.10"

// HashCertificate returns the tls-server-end-point channel binding data (RFC 5929), or nil if the
// certificate's signature algorithm defines none.
func HashCertificate(certificate *x509.Certificate) []byte {
	algorithm, isKnown := signatureHashes[certificate.SignatureAlgorithm]
	if !isKnown {
		algorithm = findPSSHash(certificate)
	}
	if algorithm == 0 {
		return nil
	}
	hash := algorithm.New()
	hash.Write(certificate.Raw)
	return hash.Sum(nil)
}

// findPSSHash returns zero for another signature. Package x509 names RSASSA-PSS only with a salt of the hash's length.
func findPSSHash(certificate *x509.Certificate) crypto.Hash {
	var signed struct {
		Content   asn1.RawValue
		Algorithm pkix.AlgorithmIdentifier
	}
	var parameters struct {
		Hash pkix.AlgorithmIdentifier `asn1:"optional,explicit,tag:0"`
	}
	if _, err := asn1.Unmarshal(certificate.Raw, &signed); err != nil || signed.Algorithm.Algorithm.String() != pssSignatureOID {
		return 0
	}
	if _, err := asn1.Unmarshal(signed.Algorithm.Parameters.FullBytes, &parameters); err != nil {
		return 0
	}
	return pssHashes[parameters.Hash.Algorithm.String()]
}
