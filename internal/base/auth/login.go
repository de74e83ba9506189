package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
)

// The values of Login.SSLMode, which mean what they do in libpq.
const (
	SSLModeDisable = "disable"
	// SSLModePrefer is replaced by SSLModeRequire or SSLModeDisable before a login is stored.
	SSLModePrefer     = "prefer"
	SSLModeRequire    = "require"
	SSLModeVerifyCA   = "verify-ca"
	SSLModeVerifyFull = "verify-full"
)

// Role is a PostgreSQL role with its password.
type Role struct {
	Name     string `json:"name"`
	Password string `json:"password"`
}

// Login is a role, and how its connections are encrypted.
type Login struct {
	Role
	SSLMode string `json:"ssl_mode"`
	// RootCertificates is in PEM format. If it is empty, the verifying modes use those of the system.
	RootCertificates string `json:"root_certificates,omitempty"`
}

// BuildAdministratorLogin returns the login of the cluster's own servers.
func (c *Credentials) BuildAdministratorLogin() Login {
	return Login{
		Role: Role{Name: c.AdministratorUser, Password: c.AdministratorPassword}, SSLMode: SSLModeVerifyCA, RootCertificates: c.CACertificate,
	}
}

// BuildTLSConfig returns a new configuration for the server called host, or nil for SSLModeDisable.
func (l *Login) BuildTLSConfig(host string) *tls.Config {
	if l.SSLMode == SSLModeDisable {
		return nil
	}
	//nolint:gosec // The operator's sslmode.
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12, ServerName: host, InsecureSkipVerify: l.SSLMode != SSLModeVerifyFull}
	if l.RootCertificates != "" {
		tlsConfig.RootCAs = x509.NewCertPool()
		tlsConfig.RootCAs.AppendCertsFromPEM([]byte(l.RootCertificates))
	}
	if l.SSLMode == SSLModeVerifyCA {
		tlsConfig.VerifyConnection = func(state tls.ConnectionState) error { return verifyChain(state.PeerCertificates, tlsConfig.RootCAs) }
	}
	return tlsConfig
}

// verifyChain checks the signatures of chain, but not its host name.
func verifyChain(chain []*x509.Certificate, roots *x509.CertPool) error {
	if len(chain) == 0 {
		return errors.New("the server sent no certificate")
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := chain[0].Verify(options)
	return err
}
