package gateway

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// A browser on the member's network will send a request wherever a page tells it to. The token stops
// that, since it is never a cookie and so is never sent unasked. The guards here would each stop it too.

// The console runs no inline script, loads nothing from elsewhere, and can turn no text into markup.
const consolePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

var defences = http.Header{
	"Cache-Control":           {"no-store"},
	"Content-Security-Policy": {"default-src 'none'; frame-ancestors 'none'"},
	"X-Content-Type-Options":  {"nosniff"},
}

func setDefences(header http.Header) {
	for name, value := range defences {
		header[name] = value
	}
}

// checkHost defeats DNS rebinding, in which a page's own name is pointed at the gateway.
func (g *Gateway) checkHost(r *http.Request) error {
	host := hostname(r.Host)
	if _, err := netip.ParseAddr(host); err == nil || host == "" || host == "localhost" || g.isNamed(host) {
		return nil
	}
	return refuse(http.StatusMisdirectedRequest, "host", "the gateway does not answer to the name %.80q; start it with --host to add one", host)
}

// isProbe picks out a load balancer's checks, which come under whatever name it has for the gateway.
func isProbe(r *http.Request) bool {
	return (r.URL.Path == "/healthz" || r.URL.Path == "/readyz") && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

func hostname(address string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
}

func (g *Gateway) isNamed(host string) bool {
	return slices.ContainsFunc(g.Hosts, func(name string) bool { return hostname(name) == host })
}

// checkOrigin refuses what a browser sends for any page but the console, reads too. A proxy may change
// Host, or drop its port, so the browser's own word comes first: no page can set Sec-Fetch-Site. Browsers
// leave that out over plain HTTP, and then the page must be at Host or at one of the gateway's names.
func (g *Gateway) checkOrigin(r *http.Request) error {
	site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin")
	_, page, _ := strings.Cut(origin, "://")
	if site == "same-origin" || (site == "" || site == "none") && (origin == "" || page != "" && (page == r.Host || g.isNamed(hostname(page)))) {
		return nil
	}
	return refuse(http.StatusForbidden, "origin", "the gateway takes no request from another web page")
}
