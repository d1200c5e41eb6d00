package main

import (
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestBehindAProxyTheGatewayServesPlainHTTPOnAnyAddress(t *testing.T) {
	listener, url, err := (&gatewayFlags{listen: "0.0.0.0:0", behindProxy: true}).openListener(slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if _, plain := listener.(*net.TCPListener); !plain || !strings.HasPrefix(url, "http://") || !listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		t.Errorf("it listens at %s, with a %T", url, listener)
	}
}

func TestGatewayLeavesLoopbackOnlyWithTLS(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, _, err := (&gatewayFlags{listen: address}).openListener(slog.Default()); err == nil || !strings.Contains(err.Error(), "--tls-cert") {
			t.Errorf("%s: %v", address, err)
		}
	}
	lender := httptest.NewTLSServer(nil) // of a certificate, and a client that trusts it
	defer lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "both.pem")
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	listener, url, err := (&gatewayFlags{listen: "127.0.0.1:0", certificate: path, key: path}).openListener(slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	response, err := lender.Client().Get(url)
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.TLS == nil {
		t.Errorf("%s was served in the clear", url)
	}
}
