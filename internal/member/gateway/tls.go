package gateway

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/files"
)

const (
	// renewalCheck is how long a certificate is used before its files are read again.
	renewalCheck = time.Second
	maxPEMFile   = 1 << 20
)

// Certificate is the certificate in two PEM files. It takes up a renewed one without a restart.
type Certificate struct {
	certificateFile, keyFile string
	log                      *slog.Logger

	mu       sync.Mutex
	current  *tls.Certificate
	read     time.Time
	failures int // of the last reads, in a row
}

// LoadCertificate reads a certificate and its key.
func LoadCertificate(certificateFile, keyFile string, log *slog.Logger) (c *Certificate, err error) {
	c = &Certificate{certificateFile: certificateFile, keyFile: keyFile, log: log, read: time.Now()}
	if c.current, err = c.load(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Certificate) load() (*tls.Certificate, error) {
	chain, noChain := files.ReadAtMost(c.certificateFile, maxPEMFile)
	key, noKey := files.ReadAtMost(c.keyFile, maxPEMFile)
	if err := cmp.Or(noChain, noKey); err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(chain, key)
	return &pair, err
}

// latest returns the last pair that loaded, and whether the files fail for good. They are replaced one after the other, so one failure means nothing.
func (c *Certificate) latest() (_ *tls.Certificate, stuck bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) > renewalCheck {
		if renewed, err := c.load(); err == nil {
			c.current, c.failures = renewed, 0
		} else if c.failures++; c.failures == 2 {
			c.log.Error("the certificate's files cannot be loaded, so the last good pair stays in use: mend them before it expires", "expires", c.current.Leaf.NotAfter, "error", err)
		}
		c.read = time.Now()
	}
	return c.current, c.failures > 1
}

// TLSConfig returns settings that serve the certificate.
func (c *Certificate) TLSConfig() *tls.Config {
	return &tls.Config{NextProtos: []string{"h2", "http/1.1"}, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		pair, _ := c.latest()
		return pair, nil
	}}
}

// stuck is the value of a gauge. A gateway with no certificate has 0.
func (c *Certificate) stuck() float64 {
	if c == nil {
		return 0
	}
	_, stuck := c.latest()
	return oneIf(stuck)
}

// expiry returns the first moment at which a certificate of the served chain expires.
func (c *Certificate) expiry() time.Time {
	pair, _ := c.latest()
	first := pair.Leaf.NotAfter
	for _, der := range pair.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(der); err == nil && issuer.NotAfter.Before(first) {
			first = issuer.NotAfter
		}
	}
	return first
}
