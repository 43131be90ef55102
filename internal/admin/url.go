package admin

import (
	"net"
	"net/url"
)

// IsLoopbackHost reports whether host, which has no port, can only name the machine that uses it.
func IsLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// ReplaceLoopbackHost returns the URL that names adminURL, which a node on host has reported, on other machines.
func ReplaceLoopbackHost(adminURL, host string) string {
	parsed, err := url.Parse(adminURL)
	if err != nil || !IsLoopbackHost(parsed.Hostname()) || IsLoopbackHost(host) {
		return adminURL
	}
	parsed.Host = net.JoinHostPort(host, parsed.Port())
	return parsed.String()
}

// ResolveWildcardHost replaces a host such as 0.0.0.0 in the adminURL that a node on host has reported.
func ResolveWildcardHost(adminURL, host string) string {
	parsed, err := url.Parse(adminURL)
	if err != nil || adminURL == "" || parsed.Hostname() != "" && !net.ParseIP(parsed.Hostname()).IsUnspecified() {
		return adminURL
	}
	parsed.Host = net.JoinHostPort(host, parsed.Port())
	return parsed.String()
}
