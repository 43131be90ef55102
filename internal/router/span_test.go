package router

import (
	"bytes"
	"testing"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// FuzzReplay checks that a replay is accepted exactly if it starts with the delivered bytes, however it is divided.
func FuzzReplay(f *testing.F) {
	f.Add([]byte("abcdef"), []byte("abcdefgh"), uint8(3))
	f.Add([]byte("abcdef"), []byte("abcdeXgh"), uint8(0))
	f.Add([]byte("abcdef"), []byte("abc"), uint8(9))
	f.Fuzz(func(t *testing.T, delivered, replayed []byte, pieceSize uint8) {
		r := &newSpan('I', nil, parameterSet{}).responses
		r.add(delivered, delivered)
		r.delivered = checksum{r.receivedSize, r.hasher.Sum64()}
		r.restart()
		isAccepted := true
		for rest := replayed; len(rest) > 0 && isAccepted; {
			piece := rest[:min(len(rest), int(pieceSize)+1)]
			isAccepted, rest = r.add(piece, piece), rest[len(piece):]
		}
		remainder, hasPrefix := bytes.CutPrefix(replayed, delivered)
		if isAccepted = isAccepted && !r.isVerifying(); isAccepted != hasPrefix || isAccepted && !bytes.Equal(r.held, remainder) {
			t.Errorf("accepted %t, with %q held", isAccepted, r.held)
		}
	})
}

// FuzzRequest passes a message of any content to the code that inspects requests and responses.
func FuzzRequest(f *testing.F) {
	f.Add(byte('B'), "\x00\x00")
	f.Add(byte('P'), "name")
	f.Add(byte('T'), "\x00\x02a\x00123456")
	f.Fuzz(func(t *testing.T, messageType byte, body string) {
		message := pgwire.AppendMessage(nil, messageType, body)
		tracker := statementTracker{committed: &statementSet{}}
		tracker.restart(attemptContext{copies: statementCopies{}, hasPrimaryTypeOIDs: func() bool { return false }})
		output, _, _ := tracker.appendMessages(nil, message, false)
		for _, response := range [][]byte{pgwire.AppendMessage(nil, '1'), message} {
			tracker.noteResponse(response)
		}
		if parsed := tracker.find(""); parsed != nil {
			parsed.formatParameterTypes(tracker.hasPrimaryTypeOIDs)
		}
		if !bytes.HasPrefix(output, message) {
			t.Errorf("the request %q has become %q", message, output)
		}
		if comparable := appendComparableDescription(nil, message); len(comparable) != len(message) {
			t.Errorf("the description %q has become %q", message, comparable)
		}
	})
}

// FuzzSettingsQuery checks that no name or value adds a statement, with either value of standard_conforming_strings.
func FuzzSettingsQuery(f *testing.F) {
	f.Add("app.a", `'; SELECT 1; --`, true)
	f.Add(`a"; RESET ALL; --`, "\\'; é", false)
	f.Add("search_path", `\', false); SELECT ('`, true)
	f.Fuzz(func(t *testing.T, name, value string, hasEscapes bool) {
		if name == "role" || bytes.ContainsRune([]byte(name+value), 0) {
			return
		}
		sql := (&pool{}).formatSettingsQuery(nil, []routerlink.Setting{{Name: name, Value: value}})
		scanner := statement.NewScanner(sql, statement.Dialect{BackslashEscapes: hasEscapes})
		if scanner.Next(); scanner.HasNext() {
			t.Errorf("%s has several statements", sql)
		}
	})
}
