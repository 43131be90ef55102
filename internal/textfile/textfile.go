// Package textfile reads the small files that an operator writes: settings, secrets and certificates.
package textfile

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the size in bytes above which a file is refused.
const MaxSize = 1 << 20

const minTokenSize, maxTokenSize = 16, 1024

// Read returns the text of a file. A byte order mark selects its encoding; without one the bytes are unchanged.
func Read(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), MaxSize+1))
	switch text := string(content); {
	case err != nil:
		return "", err
	case len(text) > MaxSize:
		return "", fmt.Errorf("%s is larger than %d bytes", path, MaxSize)
	case strings.Contains(text, "\x00"):
		return "", fmt.Errorf("%s contains a zero byte: save it as UTF-8 text", path)
	default:
		return text, nil
	}
}

// ReadSecret returns the text of a file without surrounding white space. That must not be empty.
func ReadSecret(path string) (string, error) {
	text, err := Read(path)
	if text = strings.TrimSpace(text); err == nil && text == "" {
		err = fmt.Errorf("%s is empty", path)
	}
	return text, err
}

// ReadToken is ReadSecret for a random secret that nodes share. It returns "" if path is empty.
func ReadToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	token, err := ReadSecret(path)
	if err == nil && (len(token) < minTokenSize || len(token) > maxTokenSize) {
		err = fmt.Errorf("the token in %s has %d bytes, expected %d to %d (create one with `openssl rand -hex 32`)",
			path, len(token), minTokenSize, maxTokenSize)
	}
	return token, err
}

// ReadCertificate returns a certificate chain and its private key from PEM files.
func ReadCertificate(certificatePath, keyPath string) (certificate tls.Certificate, err error) {
	var chain, key string
	if chain, err = Read(certificatePath); err == nil {
		if key, err = Read(keyPath); err == nil {
			certificate, err = tls.X509KeyPair([]byte(chain), []byte(key))
		}
	}
	if err != nil {
		err = fmt.Errorf("load the TLS certificate %q and key %q: %w", certificatePath, keyPath, err)
	}
	return certificate, err
}
