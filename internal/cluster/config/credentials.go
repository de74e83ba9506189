package config

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/auth"
)

// LoadCredentials reads the cluster's credentials from the file that SaveCredentials wrote.
func LoadCredentials(path string) (*auth.Credentials, error) {
	credentials, err := loadAnyCredentials(path)
	if err == nil && credentials.IsRouterOnly() {
		return nil, fmt.Errorf("%s has a router's credentials, which can only run `pgrekey router`; use those of the cluster", path)
	}
	return credentials, err
}

// loadAnyCredentials also accepts those of a router.
func loadAnyCredentials(path string) (*auth.Credentials, error) {
	credentials := &auth.Credentials{}
	if err := ReadYAML(path, credentials); err != nil {
		return nil, err
	}
	if err := credentials.Parse(); err != nil {
		return nil, fmt.Errorf("%s: %w; create the file with `pgrekey cluster credentials`", path, err)
	}
	return credentials, nil
}

// SaveCredentials writes credentials to a file that only its owner can read.
func SaveCredentials(path string, credentials *auth.Credentials) error {
	return WriteYAML(path, credentials)
}
