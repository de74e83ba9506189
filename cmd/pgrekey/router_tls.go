package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/querypath/certificate"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// certificateFlags name the certificate that a router presents to applications.
type certificateFlags struct{ certificatePath, keyPath string }

func (f *certificateFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.certificatePath, "tls-cert", os.Getenv("PGREKEY_TLS_CERT"),
		"PEM `file` with the certificate chain for clients (PGREKEY_TLS_CERT)")
	command.Flags().StringVar(&f.keyPath, "tls-key", os.Getenv("PGREKEY_TLS_KEY"), "PEM `file` with its key (PGREKEY_TLS_KEY)")
}

// startReloading sets options.GetCertificate if the flags name a certificate, and reloads that until ctx ends.
func (f *certificateFlags) startReloading(ctx context.Context, options *router.Options, logger *slog.Logger) error {
	if f.certificatePath == "" && f.keyPath == "" {
		return nil
	}
	if f.certificatePath == "" || f.keyPath == "" {
		return errors.New("--tls-cert and --tls-key need each other; pass both")
	}
	reloader, err := certificate.LoadKeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return fmt.Errorf("%w; pass a PEM certificate chain as --tls-cert, and its unencrypted key as --tls-key", err)
	}
	options.GetCertificate = reloader.GetCertificate
	go reloader.Run(ctx, logger)
	return nil
}
