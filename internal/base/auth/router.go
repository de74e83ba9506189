package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
)

// A router's certificate has its own authority, so a listener or a client refuses it unless it opts in. The key
// of that authority is derived from the cluster's key, so existing credentials can issue one. See journal/decisions/router-credentials.md.

const routerAuthorityName = "pgrekey router CA"

// routerAuthority signs the certificates of routers.
type routerAuthority struct {
	certificatePEM string
	key            *ecdsa.PrivateKey
}

func buildRouterAuthorityTemplate() *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: routerAuthorityName}, IsCA: true, KeyUsage: x509.KeyUsageCertSign}
}

// deriveRouterAuthority returns an authority whose name and key depend only on the key of clusterPair, and do not reveal it.
func deriveRouterAuthority(clusterPair tls.Certificate) (authority routerAuthority, err error) {
	secret, err := x509.MarshalPKCS8PrivateKey(clusterPair.PrivateKey)
	if err == nil {
		secret, err = hkdf.Key(sha256.New, secret, nil, routerAuthorityName, sha256.Size)
	}
	if err == nil {
		authority.key, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), secret)
	}
	if err != nil {
		return authority, fmt.Errorf("derive the key of %q: %w", routerAuthorityName, err)
	}
	template := buildRouterAuthorityTemplate()
	authority.certificatePEM, err = signCertificate(template, template, &authority.key.PublicKey, authority.key)
	return authority, err
}

// IssueRouterCredentials returns new credentials that can only run a router. c must be those of the cluster.
func (c *Credentials) IssueRouterCredentials() (*Credentials, error) {
	certificatePEM, keyPEM, err := issueKeyPair(buildRouterAuthorityTemplate(), c.routerAuthority.key)
	if err != nil {
		return nil, err
	}
	issued := &Credentials{CACertificate: c.CACertificate, Certificate: certificatePEM, Key: keyPEM}
	return issued, issued.Parse()
}

// IsRouterOnly reports whether c is a result of IssueRouterCredentials.
func (c *Credentials) IsRouterOnly() bool { return isRouterCertificate(c.keyPair.Leaf) }

func isRouterCertificate(leaf *x509.Certificate) bool {
	return leaf.Issuer.CommonName == routerAuthorityName
}

// HasClusterCertificate reports whether the peer of a connection has authenticated with the cluster's own certificate.
func HasClusterCertificate(state tls.ConnectionState) bool {
	return len(state.VerifiedChains) > 0 && !isRouterCertificate(state.VerifiedChains[0][0])
}

// TrustRouters returns a copy of the cluster's credentials c whose TLS configurations also accept the certificates of routers.
func (c *Credentials) TrustRouters() *Credentials {
	extended := *c
	extended.authorities = c.authorities.Clone()
	extended.authorities.AppendCertsFromPEM([]byte(c.routerAuthority.certificatePEM))
	return &extended
}

// FormatClientAuthorities returns, in PEM format, the authorities of the cluster's certificate and of the routers'.
func (c *Credentials) FormatClientAuthorities() string {
	return c.CACertificate + "\n" + c.routerAuthority.certificatePEM
}
