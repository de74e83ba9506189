package auth

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"time"
)

// ServerName is the DNS name in the cluster's certificate. Clients verify this
// name instead of the address, so one certificate serves every host.
const ServerName = "pgrekey"

const certificateLifetime = 10 * 365 * 24 * time.Hour

// Credentials holds the secrets that the processes of a cluster share, or those of a router, which have no user and no password.
// Obtain one from GenerateCredentials, IssueRouterCredentials or config.LoadCredentials.
type Credentials struct {
	// CACertificate, Certificate and Key are in PEM format.
	CACertificate         string `yaml:"ca_certificate"`
	Certificate           string `yaml:"certificate"`
	Key                   string `yaml:"key"`
	AdministratorUser     string `yaml:"administrator_user,omitempty"`
	AdministratorPassword string `yaml:"administrator_password,omitempty"`
	ApplicationUser       string `yaml:"application_user,omitempty"`
	ApplicationPassword   string `yaml:"application_password,omitempty"`

	authorities *x509.CertPool
	keyPair     tls.Certificate
	// routerAuthority is zero if IsRouterOnly is true.
	routerAuthority routerAuthority
}

// GenerateCredentials creates a certificate authority, a certificate and random
// passwords. The authority's key is discarded, so it can sign nothing else.
func GenerateCredentials() (*Credentials, error) {
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "pgrekey cluster CA"}, IsCA: true, KeyUsage: x509.KeyUsageCertSign,
	}
	authorityPEM, authorityKey, err := createCertificate(authority, authority, nil)
	if err != nil {
		return nil, err
	}
	certificatePEM, keyPEM, err := issueKeyPair(authority, authorityKey)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{
		CACertificate: authorityPEM, Certificate: certificatePEM, Key: keyPEM,
		AdministratorUser: "pgrekey_admin", AdministratorPassword: rand.Text(),
		ApplicationUser: "app", ApplicationPassword: rand.Text(),
	}
	return credentials, credentials.Parse()
}

// issueKeyPair returns a certificate for ServerName that authority has signed, and its key.
func issueKeyPair(authority *x509.Certificate, authorityKey *ecdsa.PrivateKey) (certificatePEM, keyPEM string, err error) {
	certificatePEM, key, err := createCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: ServerName},
		DNSNames:    []string{ServerName, "localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority, authorityKey)
	if err != nil {
		return "", "", err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return "", "", fmt.Errorf("encode private key: %w", err)
	}
	return certificatePEM, encodePEM("PRIVATE KEY", keyDER), nil
}

// createCertificate signs template for a new key. A nil signerKey makes it self-signed.
func createCertificate(template, signer *x509.Certificate, signerKey *ecdsa.PrivateKey) (string, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", nil, fmt.Errorf("generate private key: %w", err)
	}
	certificatePEM, err := signCertificate(template, signer, &key.PublicKey, cmp.Or(signerKey, key))
	return certificatePEM, key, err
}

func signCertificate(template, signer *x509.Certificate, publicKey *ecdsa.PublicKey, signerKey *ecdsa.PrivateKey) (string, error) {
	// The validity starts long ago, so that a host with a wrong wall clock still accepts it.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().Add(certificateLifetime)
	template.BasicConstraintsValid = true
	der, err := x509.CreateCertificate(rand.Reader, template, signer, publicKey, signerKey)
	if err != nil {
		return "", fmt.Errorf("create certificate %q: %w", template.Subject.CommonName, err)
	}
	return encodePEM("CERTIFICATE", der), nil
}

func encodePEM(blockType string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}))
}

// Parse validates the exported fields, and decodes the certificates and the key for the TLS configurations.
func (c *Credentials) Parse() error {
	c.authorities = x509.NewCertPool()
	if !c.authorities.AppendCertsFromPEM([]byte(c.CACertificate)) {
		return errors.New("ca_certificate contains no PEM certificate")
	}
	var err error
	if c.keyPair, err = tls.X509KeyPair([]byte(c.Certificate), []byte(c.Key)); err != nil {
		return fmt.Errorf("parse certificate and key: %w", err)
	}
	if c.IsRouterOnly() {
		return nil
	}
	if c.AdministratorUser == "" || c.AdministratorPassword == "" || c.ApplicationUser == "" || c.ApplicationPassword == "" {
		return errors.New("administrator_user, administrator_password, application_user and application_password must all be set")
	}
	c.routerAuthority, err = deriveRouterAuthority(c.keyPair)
	return err
}

// BuildServerTLSConfig returns a new configuration that requires a client certificate of this cluster.
func (c *Credentials) BuildServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.keyPair},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.authorities,
	}
}

// BuildClientTLSConfig returns a new configuration that accepts only servers of this cluster.
func (c *Credentials) BuildClientTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.keyPair},
		RootCAs: c.authorities, ServerName: ServerName,
	}
}
