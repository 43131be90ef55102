package gateway

import "strings"

// The gateway runs its queries in the client's session, and the primary may revoke the built-in functions that they need.
// So they call functions of schema slipstream, which pass the session's trace key to slipstream.require_gateway.

// queueKeyedRowQuery is backend.queueRowQuery with the trace key as $1 of sql.
func (s *session) queueKeyedRowQuery(sql string, consume func(values []string)) {
	s.queueWithTraceKey(sql, responseDiscard).consume = func(body []byte) { consume(appendRowValues(nil, body)) }
}

// formatSettingReads returns an array expression for queueKeyedRowQuery with the value or NULL of each setting. names must need no quoting.
func formatSettingReads(names []string) string {
	const prefix, suffix = "(SELECT slipstream.read_gateway_setting(true) WITHIN GROUP (ORDER BY $1, '", "'))"
	return "ARRAY[" + prefix + strings.Join(names, suffix+", "+prefix) + suffix + "]"
}
