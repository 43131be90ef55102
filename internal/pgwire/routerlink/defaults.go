package routerlink

import (
	"slices"
	"strings"

	"slipstream/internal/pgwire"
)

// LoginDefaults is what ALTER ROLE and ALTER DATABASE had set at a client's login, as far as replicas follow it. PostgreSQL applies
// a later change only to later sessions, so each further backend of the client has to start with these values.
// The fields are Settings, as bytes because they are in the database's encoding.
type LoginDefaults struct {
	Role []byte `json:"role,omitempty"`
	// Server has the values that apply without such a default. A Hello omits it.
	Server []byte `json:"server,omitempty"`
}

// superuserDefaultNames are followed by replicas, but PostgreSQL refuses them in the options of an ordinary role.
var superuserDefaultNames = []string{"event_triggers", "plpgsql.variable_conflict"}

// FormatOptions returns the command-line options that undo the difference between d and the role's present defaults, or "".
// A client's own options must follow them. No option can remove a custom parameter that has been added.
func (d *LoginDefaults) FormatOptions(present []Setting) string {
	presentValues, loginValues := map[string]string{}, map[string]string{}
	for _, setting := range present {
		presentValues[setting.Name] = setting.Value
	}
	for _, setting := range Settings(d.Server).Decode() {
		if _, hasDefault := presentValues[setting.Name]; hasDefault {
			loginValues[setting.Name] = setting.Value
		}
	}
	for _, setting := range Settings(d.Role).Decode() {
		loginValues[setting.Name] = setting.Value
	}
	var options []string
	for name, value := range loginValues {
		if presentValue, hasDefault := presentValues[name]; (!hasDefault || presentValue != value) && !slices.Contains(superuserDefaultNames, name) {
			options = append(options, "-c "+pgwire.EscapeOption(name+"="+value)+" ")
		}
	}
	slices.Sort(options)
	return strings.Join(options, "")
}
