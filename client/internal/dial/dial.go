// Package dial opens a client's TCP connections to nodes, directly or through an HTTP proxy.
package dial

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"tidewater.example/tidewater/internal/transport/hedge"
)

// maxProxyAnswer bounds the status line and headers with which a proxy answers.
const maxProxyAnswer = 64 << 10

// dialer remembers the nodes' addresses for all clients of the process.
var dialer hedge.Dialer

// Node connects to an address, through the proxy that HTTPS_PROXY and NO_PROXY name for it, if any.
func Node(ctx context.Context, address string) (net.Conn, error) {
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	switch {
	case err != nil:
		return nil, err
	case proxy == nil:
		return dialer.Dial(ctx, address)
	}
	conn, err := dialProxy(ctx, proxy)
	if err == nil {
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		if err = openTunnel(conn, proxy, address); stop() && err == nil {
			return conn, nil
		}
		_ = conn.Close()
	}
	return nil, fmt.Errorf("through the proxy %s, which HTTPS_PROXY names: %w", proxy.Host, cmp.Or(ctx.Err(), err))
}

func dialProxy(ctx context.Context, proxy *url.URL) (net.Conn, error) {
	switch proxy.Scheme {
	case "http":
		through := &dialer
		if proxy.User != nil { // Nothing checks who answers there, so its password must not go to an address that it had earlier.
			through = new(hedge.Dialer)
		}
		return through.Dial(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80")))
	case "https":
		conn, err := dialer.Dial(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "443")))
		if err != nil {
			return nil, err
		}
		return tls.Client(conn, &tls.Config{ServerName: proxy.Hostname()}), nil // its first write makes the handshake
	}
	return nil, fmt.Errorf("its scheme is %s, not http or https; NO_PROXY exempts the nodes", proxy.Scheme)
}

func openTunnel(conn net.Conn, proxy *url.URL, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// A node sends nothing until the client has, so the buffer can hold nothing past the proxy's answer.
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyAnswer)), request) //nolint:bodyclose // the body is the tunnel
	if err == nil && answer.StatusCode/100 != 2 {
		err = fmt.Errorf("it answered %.80q", answer.Status)
	}
	return err
}
