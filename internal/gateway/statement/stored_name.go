package statement

import "strings"

const (
	// SettingPrefix starts the names of the gateway's settings.
	SettingPrefix = "slipstream."
	// StoredSettingPrefix replaces it in the store.
	StoredSettingPrefix = "slipstream_session."
)

// GetStoredName returns the store's name of a parameter.
func GetStoredName(name string) string {
	if rest, isOwn := strings.CutPrefix(LowerASCII(name), SettingPrefix); isOwn {
		return StoredSettingPrefix + rest
	}
	return name
}

// renameSetting rewrites a SET, RESET or SHOW whose text starts at offset, if it names one of the gateway's settings.
func (s *Scanner) renameSetting(statement *Statement, offset int) {
	name := s.settingName
	if rest, isOwn := strings.CutPrefix(name.value, SettingPrefix); isOwn && strings.Trim(rest, "abcdefghijklmnopqrstuvwxyz_") == "" {
		statement.Text = s.input[offset:name.start] + ` "` + GetStoredName(name.value) + `"` + s.input[name.end:s.current.offset]
		statement.IsRewritten = true
	}
}
