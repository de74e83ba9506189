package postgrestest

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// oldestBinDirectory is where Debian installs the oldest supported version.
var oldestBinDirectory = fmt.Sprintf("/usr/lib/postgresql/%d/bin", postgres.MinMajorVersion)

// selectedInstallations has a *postgres.Installation by the name of each subtest of RunOnEachVersion.
var selectedInstallations sync.Map

// RunOnEachVersion runs test in parallel subtests, in which FindInstallation and so StartServers use the default
// installation and the oldest supported version. The latter is skipped if it is not installed, or if the environment selects one.
func RunOnEachVersion(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	installations := []*postgres.Installation{FindInstallation(t)}
	oldest, err := postgres.OpenInstallation(oldestBinDirectory)
	switch {
	case installations[0].MajorVersion == postgres.MinMajorVersion:
	case os.Getenv(postgres.BinDirectoryVariable) != "":
		SkipOldestVersion(t, fmt.Errorf("%s selects another version", postgres.BinDirectoryVariable))
	case err != nil:
		SkipOldestVersion(t, err)
	default:
		installations = append(installations, oldest)
	}
	for _, installation := range installations {
		t.Run(fmt.Sprint("PostgreSQL", installation.MajorVersion), func(t *testing.T) {
			t.Parallel()
			selectedInstallations.Store(t.Name(), installation)
			test(t)
		})
	}
}

// SkipOldestVersion reports, as a skipped subtest, that t does not cover the oldest supported version because of cause.
func SkipOldestVersion(t *testing.T, cause error) {
	t.Helper()
	t.Run(fmt.Sprint("PostgreSQL", postgres.MinMajorVersion), func(t *testing.T) {
		t.Skipf("%s, which `make test-all` installs, is not used: %v", oldestBinDirectory, cause)
	})
}

// FindInstallation returns the installation that RunOnEachVersion selected for t or a parent of t, or else the default one.
func FindInstallation(t testing.TB) *postgres.Installation {
	t.Helper()
	shorttest.SkipServerTest(t)
	for name := t.Name(); strings.Contains(name, "/"); name = name[:strings.LastIndex(name, "/")] {
		if installation, isSelected := selectedInstallations.Load(name); isSelected {
			return installation.(*postgres.Installation)
		}
	}
	installation, err := postgres.FindInstallation()
	require.NoError(t, err)
	return installation
}
