// Package hba matches TCP clients against the rules of a pg_hba.conf file, and parses such a file.
package hba

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"

	"slipstream/internal/sqltext"
)

// Method is an authentication method.
type Method string

// The methods that need nothing but the role's password verifier.
const (
	MethodTrust    Method = "trust"
	MethodReject   Method = "reject"
	MethodSCRAM    Method = "scram-sha-256"
	MethodMD5      Method = "md5"
	MethodPassword Method = "password"
)

// IsSupported reports whether the method is one of those above.
func (m Method) IsSupported() bool {
	return slices.Contains([]Method{MethodTrust, MethodReject, MethodSCRAM, MethodMD5, MethodPassword}, m)
}

// Rule is a line of the file, with the values of PostgreSQL's view pg_hba_file_rules.
type Rule struct {
	LineNumber       int
	Type             string
	Databases, Users []Token
	// Address is an IP address if Netmask is set, and otherwise a keyword or a host name.
	Address, Netmask string
	Method           Method
	// NeedsCertificate is set by the option clientcert.
	NeedsCertificate bool
}

// Token is an element of a list of databases or users.
type Token struct {
	Text string
	// IsLiteral is set if Text is a name, although it may look like a keyword, a group or a regular expression.
	IsLiteral bool
}

// Client describes a connection attempt.
type Client struct {
	Address        net.IP
	UsesTLS        bool
	Database, User string
	// Groups are the user and the roles of which it is a direct or indirect member.
	Groups []string
}

// FindRule returns the first rule that matches the client, or nil. It fails if it reaches a rule that it cannot evaluate.
func FindRule(ctx context.Context, rules []Rule, client Client) (*Rule, error) {
	for index := range rules {
		rule := &rules[index]
		if isMatch, err := rule.matches(ctx, client); err != nil {
			return nil, fmt.Errorf("line %d: %w", rule.LineNumber, err)
		} else if isMatch {
			return rule, nil
		}
	}
	return nil, nil
}

func (r *Rule) matches(ctx context.Context, client Client) (bool, error) {
	// No client of a replica uses GSSAPI encryption or a Unix socket.
	matchesType := r.Type == "host" || r.Type == "hostnogssenc" || r.Type == "hostssl" && client.UsesTLS || r.Type == "hostnossl" && !client.UsesTLS
	if !matchesType {
		return false, nil
	}
	if isMatch, err := matchTokens(r.Databases, client.Database, client.matchDatabase); !isMatch {
		return false, err
	}
	if isMatch, err := matchTokens(r.Users, client.User, client.matchUser); !isMatch {
		return false, err
	}
	return r.matchAddress(ctx, client.Address)
}

func matchTokens(tokens []Token, name string, matchUnquoted func(string) bool) (isMatch bool, err error) {
	for _, token := range tokens {
		switch pattern, isPattern := strings.CutPrefix(token.Text, "/"); {
		case token.IsLiteral:
			isMatch = token.Text == name
		case isPattern:
			isMatch, err = matchPattern(pattern, name)
		default:
			isMatch = matchUnquoted(token.Text)
		}
		if isMatch || err != nil {
			break
		}
	}
	return isMatch, err
}

// ambiguousEscapePattern finds the escapes that Go and PostgreSQL both accept, with different meanings.
var ambiguousEscapePattern = regexp.MustCompile(`(^|[^\\])(\\\\)*\\[bBx]`)

func matchPattern(pattern, name string) (bool, error) {
	if ambiguousEscapePattern.MatchString(pattern) {
		return false, fmt.Errorf(`the regular expression %q has one of the unsupported escapes \b, \B and \x`, pattern)
	}
	// PostgreSQL authenticates before it knows an encoding, so each byte is a character.
	return regexp.MatchString("(?s)"+sqltext.WidenBytes(pattern), sqltext.WidenBytes(name))
}

func (c Client) matchDatabase(text string) bool {
	switch text {
	case "all":
		return true
	case "sameuser":
		return c.Database == c.User
	case "samerole", "samegroup":
		return slices.Contains(c.Groups, c.Database)
	case "replication":
		return false
	}
	return text == c.Database
}

func (c Client) matchUser(text string) bool {
	if group, isGroup := strings.CutPrefix(text, "+"); isGroup {
		return slices.Contains(c.Groups, group)
	}
	return text == "all" || text == c.User
}

func (r *Rule) matchAddress(ctx context.Context, address net.IP) (bool, error) {
	switch {
	case r.Netmask != "":
		return matchNetwork(r.Address, r.Netmask, address)
	case r.Address == "all":
		return true, nil
	case r.Address == "samehost" || r.Address == "samenet":
		interfaces, err := net.InterfaceAddrs()
		return slices.ContainsFunc(interfaces, func(own net.Addr) bool {
			network, ok := own.(*net.IPNet)
			return ok && (network.IP.Equal(address) || r.Address == "samenet" && network.Contains(address))
		}), err
	}
	isMatch := matchHostName(ctx, r.Address, address)
	return isMatch, ctx.Err()
}

// matchNetwork accepts a mask that is not contiguous, as PostgreSQL does. An IPv6 network contains no IPv4 client.
func matchNetwork(networkText, maskText string, address net.IP) (bool, error) {
	networkText, _, _ = strings.Cut(networkText, "%")
	network, mask := net.ParseIP(networkText), net.IPMask(net.ParseIP(maskText))
	isIPv6 := strings.Contains(networkText, ":")
	if network == nil || mask == nil || isIPv6 != strings.Contains(maskText, ":") {
		return false, fmt.Errorf("%q and %q are not an IP address and a mask of the same family", networkText, maskText)
	}
	return isIPv6 == (address.To4() == nil) && network.Mask(mask).Equal(address.To16().Mask(mask)), nil
}

// matchHostName requires that the first name of the address matches the pattern and resolves to the address again.
// As in PostgreSQL, a failed lookup is no match.
func matchHostName(ctx context.Context, pattern string, address net.IP) bool {
	pattern = strings.ToLower(pattern)
	names, _ := net.DefaultResolver.LookupAddr(ctx, address.String())
	return slices.ContainsFunc(names[:min(len(names), 1)], func(name string) bool {
		if normalized := strings.ToLower(strings.TrimSuffix(name, ".")); normalized != pattern &&
			(!strings.HasPrefix(pattern, ".") || !strings.HasSuffix(normalized, pattern)) {
			return false
		}
		resolved, _ := net.DefaultResolver.LookupIP(ctx, "ip", name)
		return slices.ContainsFunc(resolved, address.Equal)
	})
}
