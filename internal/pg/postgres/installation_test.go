package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

//nolint:paralleltest // A concurrent fork would inherit the open script, and make its execution fail with ETXTBSY.
func TestOpenInstallation_RefusesReleasesThatLoseData(t *testing.T) {
	for version, expectedError := range map[string]string{
		"15.12 (Debian 15.12-0+deb12u2)": "update it to 15.13",
		"15.13":                          "",
		"16.8":                           "update it to 16.9",
		"16.10":                          "",
		"17rc1":                          "update it to 17.5",
		"17.5":                           "",
		"18.0":                           "",
		"14.20":                          "use version 15 to 18",
	} {
		directory := t.TempDir()
		//nolint:gosec // A program.
		require.NoError(t,
			os.WriteFile(filepath.Join(directory, "postgres"), []byte("#!/bin/sh\necho 'postgres (PostgreSQL) "+version+"'\n"), 0o700))
		if _, err := postgres.OpenInstallation(directory); expectedError == "" {
			require.NoError(t, err, version)
		} else {
			require.ErrorContains(t, err, expectedError, version)
		}
	}
}
