package hba

import (
	"net"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"slipstream/internal/testsupport"
)

const sampleRules = `# A comment with a " quotation mark
local all all peer
hostssl shop,"all" alice, "b ""#,c",+staff 10.0.0.0/8 scram-sha-256 clientcert=verify-ca # Another comment
host all /^batch \
	::1 ffff:: ldap ldapserver=a ldapbasedn="dc=b,dc=c"
`

func TestFileFormsGiveTheSameRules(t *testing.T) {
	expected := []Rule{
		{3, "hostssl", []Token{{"shop", false}, {"all", true}}, []Token{{"alice", false}, {`b "#,c`, true}, {"+staff", false}}, "10.0.0.0", "255.0.0.0", MethodSCRAM, true},
		{4, "host", []Token{{"all", false}}, []Token{{"/^batch", false}}, "::1", "ffff::", "ldap", false},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleRules)
	testsupport.RequireNoError(t, err)
	for _, content := range []string{sampleRules, "\ufeff" + sampleRules, utf16, strings.TrimSpace(sampleRules),
		strings.ReplaceAll(sampleRules, "\n", "\r\n"), strings.ReplaceAll(sampleRules, "\n", "\r"), strings.ReplaceAll(sampleRules, "l ", "l\t ")} {
		if actual, err := parseRules([]byte(content)); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: got %v and the error %v, expected %v", content, actual, err, expected)
		}
	}
}

func TestInvalidFilesNameTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"# nothing":                        "no host rule",
		"\nHOST all all all md5":           `line 2: the first field starts with "HOST"`,
		"include other.conf":               `starts with "include"`,
		"host all all md5":                 "4 fields",
		"host all @admins all md5":         "includes a file",
		`host all "alice all md5`:          "not closed",
		"host all “alice” all reject":      "outside quotation marks",
		"host all ren\xe9 all reject":      "use UTF-8",
		"host all all 10.0.0.0/33 md5":     "neither a network",
		"host all all 10.0.0 md5":          "neither a network",
		"host all all 10.0.0.1 md5":        "not an IP address and a mask",
		"host all all 10.0.0.0 255.0.0.0":  "expected one of the methods",
		"host all all all md5,trust":       "starts a list",
		"host all all all scram":           "expected one of the methods",
		"host all all all md5 clientcrt=1": "not an option",
		"host all /^(?!a) all md5":         "regexp",
		`host all /\ba all md5`:            "unsupported escapes",
	} {
		if _, err := parseRules([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got the error %v, expected one with %q", content, err, expected)
		}
	}
}

func TestRulesMatchClients(t *testing.T) {
	client := Client{Address: net.ParseIP("127.0.0.1"), Database: "shop", User: "alice", Groups: []string{"alice", "shop"}}
	for expected, lines := range map[bool][]string{
		true: {"hostnossl all all all", "hostnogssenc samerole +shop samenet", "host /^sh /ice$ samehost", `host "shop" bob,alice 127.9.9.9/8`,
			"host all all 127.9.9.1 255.0.0.255", "host all all 0.0.0.0/0", "host all all LocalHost"},
		false: {"hostssl all all all", "hostgssenc all all all", "host sameuser all all", "host replication all all", `host "all" all all`,
			`host all "+shop" all`, "host all +staff all", "host all Alice all", "host all all ::/0", "host all all ::ffff:127.0.0.1/128",
			"host all all 127.0.0.2/32", "host all all calhost"},
	} {
		for _, line := range lines {
			rules, err := parseRules([]byte(line + " md5"))
			testsupport.RequireNoError(t, err)
			if rule, err := FindRule(t.Context(), rules, client); err != nil || (rule != nil) != expected {
				t.Errorf("%q: got the rule %v and the error %v, expected a match: %t", line, rule, err, expected)
			}
		}
	}
	unsupported := Rule{LineNumber: 1, Type: "host", Databases: []Token{{Text: "/^(?!a)"}}, Method: MethodReject}
	if _, err := FindRule(t.Context(), []Rule{unsupported}, client); err == nil {
		t.Error("a rule with an unsupported regular expression was skipped, expected an error")
	}
}

func FuzzParseRules(f *testing.F) {
	f.Add([]byte(sampleRules))
	f.Fuzz(func(t *testing.T, content []byte) {
		rules, _ := parseRules(content)
		for _, rule := range rules {
			if rule.Netmask == "" {
				rule.Address = "all" // A host name would be looked up.
			}
			if _, err := FindRule(t.Context(), []Rule{rule}, Client{Address: net.IPv6loopback, Database: "shop", User: "alice"}); err != nil {
				t.Errorf("the accepted rule %v cannot be evaluated: %v", rule, err)
			}
		}
	})
}
