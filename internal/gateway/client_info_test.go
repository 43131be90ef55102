package gateway

import "testing"

func TestCipherHasTheNameAndSizeThatOpenSSLReports(t *testing.T) {
	for _, testCase := range []struct {
		ianaName, expectedName string
		expectedBitCount       int
	}{
		{"TLS_AES_128_GCM_SHA256", "TLS_AES_128_GCM_SHA256", 128},
		{"TLS_CHACHA20_POLY1305_SHA256", "TLS_CHACHA20_POLY1305_SHA256", 256},
		{"TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384", "ECDHE-ECDSA-AES256-GCM-SHA384", 256},
		{"TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA", "ECDHE-RSA-AES128-SHA", 128},
		{"TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256", "ECDHE-RSA-CHACHA20-POLY1305", 256},
	} {
		if name, bitCount := describeCipher(testCase.ianaName); name != testCase.expectedName || bitCount != testCase.expectedBitCount {
			t.Errorf("%s: got %s with %d bits, expected %+v", testCase.ianaName, name, bitCount, testCase)
		}
	}
}
