package router

import (
	"crypto/tls"
	"net"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// buildClientFacingTLSConfig returns the configuration of Listener. Applications' drivers can lack TLS 1.3.
func (o *Options) buildClientFacingTLSConfig() *tls.Config {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: o.GetCertificate}
	if o.GetCertificate == nil {
		tlsConfig.Certificates = o.Credentials.BuildServerTLSConfig().Certificates
	}
	return tlsConfig
}

// checkPlaintextAllowed refuses a session without TLS, unless Listener has a loopback address.
// It does not apply to a CancelRequest, which libpq before version 17 never encrypts.
func (o *Options) checkPlaintextAllowed() error {
	if address, isTCP := o.Listener.Addr().(*net.TCPAddr); isTCP && address.IP.IsLoopback() {
		return nil
	}
	return pgwire.NewError(codeInvalidAuthorization, "the router requires TLS, because it does not listen on a loopback address").
		AddHint("Connect with sslmode=verify-full or sslmode=require.")
}
