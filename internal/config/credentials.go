package config

import (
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

// Credentials holds the secrets that all processes of a cluster share.
// Obtain one from GenerateCredentials or LoadCredentials.
type Credentials struct {
	// CACertificate, Certificate and Key are in PEM format.
	CACertificate         string `yaml:"ca_certificate"`
	Certificate           string `yaml:"certificate"`
	Key                   string `yaml:"key"`
	AdministratorUser     string `yaml:"administrator_user"`
	AdministratorPassword string `yaml:"administrator_password"`
	ApplicationUser       string `yaml:"application_user"`
	ApplicationPassword   string `yaml:"application_password"`

	authorities *x509.CertPool
	keyPair     tls.Certificate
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
	certificatePEM, key, err := createCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: ServerName},
		DNSNames:    []string{ServerName, "localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority, authorityKey)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	credentials := &Credentials{
		CACertificate: authorityPEM, Certificate: certificatePEM, Key: encodePEM("PRIVATE KEY", keyDER),
		AdministratorUser: "pgrekey_admin", AdministratorPassword: rand.Text(),
		ApplicationUser: "app", ApplicationPassword: rand.Text(),
	}
	return credentials, credentials.parse()
}

// createCertificate signs template for a new key. A nil signerKey makes it self-signed.
func createCertificate(template, signer *x509.Certificate, signerKey *ecdsa.PrivateKey) (string, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", nil, fmt.Errorf("generate private key: %w", err)
	}
	if signerKey == nil {
		signerKey = key
	}
	// The validity starts long ago, so that a host with a wrong wall clock still accepts it.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().Add(certificateLifetime)
	template.BasicConstraintsValid = true
	der, err := x509.CreateCertificate(rand.Reader, template, signer, &key.PublicKey, signerKey)
	if err != nil {
		return "", nil, fmt.Errorf("create certificate %q: %w", template.Subject.CommonName, err)
	}
	return encodePEM("CERTIFICATE", der), key, nil
}

func encodePEM(blockType string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}))
}

// LoadCredentials reads the file that Credentials.Save wrote.
func LoadCredentials(path string) (*Credentials, error) {
	credentials := &Credentials{}
	if err := ReadYAML(path, credentials); err != nil {
		return nil, err
	}
	if err := credentials.parse(); err != nil {
		return nil, fmt.Errorf("%s: %w; create the file with `pgrekey cluster credentials`", path, err)
	}
	return credentials, nil
}

// Save writes the credentials to a file that only its owner can read.
func (c *Credentials) Save(path string) error { return WriteYAML(path, c) }

func (c *Credentials) parse() error {
	if c.AdministratorUser == "" || c.AdministratorPassword == "" || c.ApplicationUser == "" || c.ApplicationPassword == "" {
		return errors.New("administrator_user, administrator_password, application_user and application_password must all be set")
	}
	c.authorities = x509.NewCertPool()
	if !c.authorities.AppendCertsFromPEM([]byte(c.CACertificate)) {
		return errors.New("ca_certificate contains no PEM certificate")
	}
	var err error
	if c.keyPair, err = tls.X509KeyPair([]byte(c.Certificate), []byte(c.Key)); err != nil {
		return fmt.Errorf("parse certificate and key: %w", err)
	}
	return nil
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
