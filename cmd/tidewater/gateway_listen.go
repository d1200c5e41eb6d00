package main

import (
	"fmt"
	"log/slog"
	"net"

	"tidewater.example/tidewater/internal/member/gateway"
)

// openListener lets a token cross a network in the clear only if the operator says that a proxy guards it.
func (f *gatewayFlags) openListener(log *slog.Logger) (listener net.Listener, url string, err error) {
	address, err := net.ResolveTCPAddr("tcp", f.listen)
	if err != nil {
		return nil, "", err
	}
	if f.certificate != "" {
		if f.served, err = gateway.LoadCertificate(f.certificate, f.key, log); err != nil {
			return nil, "", err
		}
	} else if !address.IP.IsLoopback() && !f.behindProxy {
		return nil, "", fmt.Errorf("%s is not a loopback address, so tokens would cross a network in the clear: "+
			"add --tls-cert and --tls-key, or --behind-proxy if only a proxy that ends TLS can reach it", f.listen)
	}
	if listener, err = net.ListenTCP("tcp", address); err != nil {
		return nil, "", err
	}
	if f.served == nil {
		return listener, "http://" + listener.Addr().String(), nil
	}
	return gateway.TLSListener(listener, f.served.TLSConfig()), "https://" + listener.Addr().String(), nil
}
