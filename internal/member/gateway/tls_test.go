package gateway

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
)

func TestARenewedCertificateIsServed(t *testing.T) {
	effort.Medium(t)
	certificateFile, keyFile := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	renew := func() []byte {
		public, private, err := ed25519.GenerateKey(nil)
		check(t, err)
		template := &x509.Certificate{SerialNumber: big.NewInt(1)}
		der := mustEncode(x509.CreateCertificate(rand.Reader, template, template, public, private))
		check(t, os.WriteFile(certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
		check(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: mustEncode(x509.MarshalPKCS8PrivateKey(private))}), 0o600))
		return der
	}
	renew()
	var logged bytes.Buffer
	certificate, err := LoadCertificate(certificateFile, keyFile, slog.New(slog.NewTextHandler(&logged, nil)))
	check(t, err)
	config, second := certificate.TLSConfig(), renew()
	for i, when := range []string{"after a renewal", "with half of the next", "when the other half does not come"} {
		time.Sleep(renewalCheck + time.Millisecond)
		if got, err := config.GetCertificate(nil); err != nil || !bytes.Equal(got.Certificate[0], second) {
			t.Errorf("%s, another certificate is served: %v", when, err)
		}
		if stuck := certificate.stuck() == 1; stuck != (i == 2) || stuck != (logged.Len() > 0) {
			t.Errorf("%s, the gauge is %v, and the log has %q", when, stuck, logged.String())
		}
		check(t, os.WriteFile(keyFile, nil, 0o600))
	}
	check(t, os.Truncate(certificateFile, 6<<30))
	if _, err := LoadCertificate(certificateFile, keyFile, nil); err == nil || !strings.Contains(err.Error(), "larger than the limit") {
		t.Errorf("a huge file gives %v", err)
	}
}
