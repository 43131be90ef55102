package gateway

import (
	"fmt"
	"slices"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// reportedParameter is a setting whose changes the store reports.
type reportedParameter struct {
	name, value string
	// clientValue is the last value that the client has received, or nil.
	clientValue *string
}

// noteParameterStatus records a report of the store. The gateway's own Syncs and rollbacks cause reports of transient values.
func (s *session) noteParameterStatus(body []byte) {
	fields := pgwire.FieldReader{Rest: body}
	name, value := string(fields.ReadCString()), string(fields.ReadCString())
	switch name {
	case "in_hot_standby":
		value = "on"
	case "standard_conforming_strings":
		s.dialect.BackslashEscapes = value == "off"
	case "client_encoding":
		s.dialect.Encoding = statement.ParseEncoding(value)
	case "server_version":
		var majorVersion int
		_, _ = fmt.Sscanf(value, "%d", &majorVersion)
		s.checksSnapshot, s.hasTransactionTimeout = majorVersion < firstVersionWithoutReset, majorVersion >= 17
		// A client chooses its catalog queries by this value, and the router sends those to the primary.
		if primaryVersion := s.login.policy.MajorVersion; s.router.hello.HasPrimary && primaryVersion != 0 && primaryVersion != majorVersion {
			value = fmt.Sprintf("%d.0", primaryVersion)
		}
		s.reports.hasUntracedPrepare = majorVersion < 15
	}
	if index := slices.IndexFunc(s.parameters, func(known reportedParameter) bool { return known.name == name }); index >= 0 {
		s.parameters[index].value = value
	} else {
		s.parameters = append(s.parameters, reportedParameter{name: name, value: value})
	}
	s.hasParameterReport = true
}

func (s *session) getEncodings() (client, server string) {
	for _, parameter := range s.parameters {
		switch parameter.name {
		case "client_encoding":
			client = parameter.value
		case "server_encoding":
			server = parameter.value
		}
	}
	return client, server
}

// canConversionFail reports whether the client's encoding may lack a character of the database's.
func (s *session) canConversionFail() bool {
	client, server := s.getEncodings()
	return client != server && client != "UTF8" && client != "SQL_ASCII" && server != "SQL_ASCII"
}

// reportParameters sends the values that differ from the client's. As in PostgreSQL, it precedes ReadyForQuery.
func (s *session) reportParameters() {
	if isAwaitingReplay := s.transaction.hasSavepoint && s.block.Load() == nil; !s.hasParameterReport || isAwaitingReplay {
		return
	}
	for index, parameter := range s.parameters {
		if parameter.clientValue == nil || *parameter.clientValue != parameter.value {
			s.parameters[index].clientValue = new(parameter.value)
			s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'S', parameter.name, pgwire.Terminator, parameter.value, pgwire.Terminator)
		}
	}
	s.hasParameterReport = false
}
