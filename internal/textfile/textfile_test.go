package textfile

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"slipstream/internal/testsupport"
)

func listSavedForms(t *testing.T, text string) []string {
	windows := strings.ReplaceAll(text+"\n", "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	testsupport.RequireNoError(t, err)
	return []string{text, text + " \n\n", windows, "\ufeff" + windows, wide}
}

func TestSavedFormsGiveTheSameContent(t *testing.T) {
	const expected = "pässword of 16 bytes"
	for _, content := range listSavedForms(t, expected) {
		if token, err := ReadToken(testsupport.WriteFile(t, "token", content)); token != expected || err != nil {
			t.Errorf("ReadToken of %q = %q, %v", content, token, err)
		}
	}
	chain, key := testsupport.NewCertificate(t)
	keys := listSavedForms(t, key)
	for index, content := range listSavedForms(t, chain) {
		if _, err := ReadCertificate(testsupport.WriteFile(t, "chain", content), testsupport.WriteFile(t, "key", keys[index])); err != nil {
			t.Errorf("form %d: %v", index, err)
		}
	}
}

func TestInvalidFileNamesTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		" \r\n": "is empty", "short": "has 5 bytes", strings.Repeat("a\x00", 20): "zero byte", strings.Repeat("a", MaxSize+1): "is larger than",
	} {
		if _, err := ReadToken(testsupport.WriteFile(t, "token", content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestReloaderKeepsTheLastValidContent(t *testing.T) {
	first, second := strings.Repeat("1", minTokenSize), strings.Repeat("2", minTokenSize)
	path := testsupport.WriteFile(t, "token", first)
	reloader, err := NewTokenReloader(nil, path)
	testsupport.RequireNoError(t, err)
	for _, step := range []struct{ content, expected string }{{"", first}, {second, second}, {"short", second}} {
		testsupport.RequireNoError(t, os.WriteFile(path, []byte(step.content), 0o600))
		if token := reloader.Load(); token != step.expected {
			t.Errorf("token after writing %q = %q, expected %q", step.content, token, step.expected)
		}
	}
}
