package hba

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var (
	connectionTypes = []string{"local", "host", "hostssl", "hostnossl", "hostgssenc", "hostnogssenc"}
	methods         = []Method{MethodTrust, MethodReject, MethodSCRAM, MethodMD5, MethodPassword,
		"gss", "sspi", "ident", "peer", "ldap", "radius", "cert", "pam", "bsd", "oauth"}
	// The groups are a token, and the comma that continues its list.
	tokenPattern    = regexp.MustCompile(`^((?:"[^"]*"|[^ \t\r,#"])+)(,?)`)
	quotedPattern   = regexp.MustCompile(`"(?:[^"]|"")*"`)
	hostNamePattern = regexp.MustCompile(`^[\w.-]*[A-Za-z_][\w.-]*$`)
)

// ReadFile returns the rules for TCP clients of a file in the format of pg_hba.conf.
func ReadFile(path string) ([]Rule, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rules, err := parseRules(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rules, nil
}

func parseRules(content []byte) (rules []Rule, err error) {
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return nil, err
	}
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n")
	for index := 0; index < len(lines); index++ {
		line, rule := lines[index], Rule{LineNumber: index + 1}
		for strings.HasSuffix(lines[index], `\`) && index+1 < len(lines) {
			index++
			line = line[:len(line)-1] + lines[index]
		}
		fields, err := splitFields(line)
		if err == nil && len(fields) > 0 {
			err = rule.parseFields(fields)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", rule.LineNumber, err)
		}
		if len(fields) > 0 && rule.Type != "local" {
			rules = append(rules, rule)
		}
	}
	if len(rules) == 0 {
		return nil, errors.New("the file has no host rule, so no client could connect")
	}
	return rules, nil
}

// splitFields returns the comma-separated lists of a line.
func splitFields(line string) (fields [][]Token, err error) {
	for isContinued := false; ; {
		if line = strings.TrimLeft(line, " \t\r,"); line == "" || line[0] == '#' {
			return fields, nil
		}
		match := tokenPattern.FindStringSubmatch(line)
		if match == nil {
			return nil, fmt.Errorf("the quotation mark of %q is not closed", line)
		}
		token, err := parseToken(match[1])
		if err != nil {
			return nil, err
		}
		if !isContinued {
			fields = append(fields, nil)
		}
		fields[len(fields)-1] = append(fields[len(fields)-1], token)
		line, isContinued = line[len(match[0]):], match[2] != ""
	}
}

// lookalikePattern finds what a word processor or a wrong encoding puts in place of a space, a quotation mark or a letter.
// A rule with such a name would match nobody, and so would reject nobody.
var lookalikePattern = regexp.MustCompile(`[\p{Z}\p{Cc}\p{Cf}\p{Pi}\p{Pf}\x{FFFD}]`)

func parseToken(text string) (Token, error) {
	if text[0] == '@' {
		return Token{}, fmt.Errorf("%q includes a file, which is not supported: list the names", text)
	}
	if lookalike := lookalikePattern.FindString(quotedPattern.ReplaceAllString(text, "")); lookalike != "" {
		return Token{}, fmt.Errorf("%q has the character %+q outside quotation marks: use UTF-8, and ASCII spaces and quotation marks", text, lookalike)
	}
	unquoted := quotedPattern.ReplaceAllStringFunc(text, func(quoted string) string {
		return strings.ReplaceAll(quoted[1:len(quoted)-1], `""`, `"`)
	})
	if pattern, isPattern := strings.CutPrefix(unquoted, "/"); isPattern {
		_, err := matchPattern(pattern, "")
		return Token{Text: unquoted}, err
	}
	return Token{Text: unquoted, IsLiteral: text[0] == '"'}, nil
}

func (r *Rule) parseFields(fields [][]Token) error {
	if r.Type = fields[0][0].Text; len(fields[0]) > 1 || !slices.Contains(connectionTypes, r.Type) {
		return fmt.Errorf("the first field starts with %q, expected exactly one of %s", r.Type, strings.Join(connectionTypes, ", "))
	}
	if r.Type == "local" {
		return nil
	}
	if len(fields) < 5 {
		return fmt.Errorf("it has %d fields, expected a type, databases, users, an address and a method", len(fields))
	}
	r.Databases, r.Users = fields[1], fields[2]
	var values []string
	for _, field := range fields[3:] {
		if len(field) > 1 && !strings.Contains(field[0].Text, "=") {
			return fmt.Errorf("%q starts a list, expected one value", field[0].Text)
		}
		for _, token := range field {
			values = append(values, token.Text)
		}
	}
	values, err := r.parseAddress(values)
	if err != nil {
		return err
	}
	if len(values) == 0 || !slices.Contains(methods, Method(values[0])) {
		return fmt.Errorf("%q follows the address, expected one of the methods %s", strings.Join(values, " "), methods)
	}
	r.Method = Method(values[0])
	for _, option := range values[1:] {
		name, _, hasValue := strings.Cut(option, "=")
		if !hasValue || r.Method.IsSupported() && name != "clientcert" && name != "clientname" {
			return fmt.Errorf("%q is not an option of the method %s", name, r.Method)
		}
		r.NeedsCertificate = r.NeedsCertificate || name == "clientcert"
	}
	return nil
}

// parseAddress takes at least two values, and returns those after the address.
func (r *Rule) parseAddress(values []string) ([]string, error) {
	r.Address = values[0]
	if prefix, err := netip.ParsePrefix(r.Address); err == nil {
		mask, _ := netip.AddrFromSlice(net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen()))
		r.Address, r.Netmask = prefix.Addr().String(), mask.String()
	} else if net.ParseIP(r.Address) != nil {
		r.Netmask = values[1]
		_, err := matchNetwork(r.Address, r.Netmask, net.IPv4zero)
		return values[2:], err
	} else if !hostNamePattern.MatchString(r.Address) {
		return nil, fmt.Errorf("the address %q is neither a network such as 10.0.0.0/8 nor a host name", r.Address)
	}
	return values[1:], nil
}
