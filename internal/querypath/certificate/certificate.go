// Package certificate serves the operator's TLS certificate, and reloads it when its files change.
package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

// pollInterval is how often the files are read. Unlike inotify, polling follows replaced symbolic links and mounts.
const pollInterval = 500 * time.Millisecond

// fileContents is one reading of both files.
type fileContents struct{ certificatePEM, keyPEM string }

// Reloader has the last valid pair of a certificate file and a key file.
type Reloader struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
	// loaded is the source of current, and lastRead is the result of the previous poll.
	loaded, lastRead fileContents
}

// LoadKeyPair reads a PEM certificate chain and its unencrypted PEM key. Both paths can name the same file.
func LoadKeyPair(certificatePath, keyPath string) (*Reloader, error) {
	r := &Reloader{certificatePath: certificatePath, keyPath: keyPath}
	contents, err := r.readFiles()
	if err != nil {
		return nil, err
	}
	pair, err := contents.parsePair()
	if err != nil {
		return nil, fmt.Errorf("certificate %s with key %s: %w", certificatePath, keyPath, err)
	}
	r.current.Store(pair)
	r.loaded = contents
	return r, nil
}

// GetCertificate implements tls.Config.GetCertificate.
func (r *Reloader) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return r.current.Load(), nil
}

// Run reloads the pair until ctx ends. It logs each reason for keeping the previous pair once.
func (r *Reloader) Run(ctx context.Context, logger *slog.Logger) {
	logger = logger.With("certificate", r.certificatePath, "key", r.keyPath)
	for loggedReason := ""; timeutil.Sleep(ctx, pollInterval) == nil; {
		pair, err := r.reloadPair()
		if err == nil {
			loggedReason = ""
		} else if err.Error() != loggedReason {
			loggedReason = err.Error()
			logger.Error("cannot reload the TLS certificate, so the previous one stays in use", "error", err)
		}
		if pair != nil {
			logger.Info("reloaded the TLS certificate", "expiry_time", pair.Leaf.NotAfter)
		}
	}
}

// reloadPair returns the new pair, or nil. The files must be equal in two polls: a partly written chain can be valid PEM.
func (r *Reloader) reloadPair() (*tls.Certificate, error) {
	contents, err := r.readFiles()
	isStable := contents == r.lastRead
	r.lastRead = contents
	if err != nil || !isStable || contents == r.loaded {
		return nil, err
	}
	pair, err := contents.parsePair()
	if err != nil {
		return nil, err
	}
	if now, leaf := time.Now(), pair.Leaf; now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return nil, fmt.Errorf("the certificate is valid only from %s to %s", leaf.NotBefore, leaf.NotAfter)
	}
	r.current.Store(pair)
	r.loaded = contents
	return pair, nil
}

func (r *Reloader) readFiles() (fileContents, error) {
	certificatePEM, certificateErr := os.ReadFile(r.certificatePath)
	keyPEM, keyErr := os.ReadFile(r.keyPath)
	return fileContents{string(certificatePEM), string(keyPEM)}, errors.Join(certificateErr, keyErr)
}

func (c fileContents) parsePair() (*tls.Certificate, error) {
	byteOrderMark := []byte("\uFEFF")
	certificatePEM := bytes.TrimPrefix([]byte(c.certificatePEM), byteOrderMark)
	if hasIncompleteBlock(certificatePEM) {
		return nil, errors.New("the certificate file ends in an incomplete PEM block")
	}
	pair, err := tls.X509KeyPair(certificatePEM, bytes.TrimPrefix([]byte(c.keyPEM), byteOrderMark))
	if err != nil {
		return nil, err
	}
	_, err = x509.ParseCertificates(bytes.Join(pair.Certificate, nil)) // X509KeyPair parses only the first.
	return &pair, err
}

// hasIncompleteBlock detects a truncated chain, of which tls.X509KeyPair would return the complete certificates.
func hasIncompleteBlock(content []byte) bool {
	block, remainder := pem.Decode(content)
	for block != nil {
		block, remainder = pem.Decode(remainder)
	}
	return bytes.Contains(remainder, []byte("-----BEGIN")) || bytes.HasPrefix(remainder, []byte("-"))
}
