package gateway

import (
	"crypto/tls"
	"sync"
	"time"
)

// renewalCheck is how long a certificate is used before its files are read again.
const renewalCheck = time.Second

// TLSConfig serves the certificate in two PEM files, and takes up a renewed one without a restart.
func TLSConfig(certificateFile, keyFile string) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	current, read := &first, time.Now()
	get := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > renewalCheck {
			// The two files are replaced one after the other, so a pair that does not load leaves the last in use.
			if renewed, err := tls.LoadX509KeyPair(certificateFile, keyFile); err == nil {
				current = &renewed
			}
			read = time.Now()
		}
		return current, nil
	}
	return &tls.Config{GetCertificate: get, NextProtos: []string{"h2", "http/1.1"}}, nil
}
