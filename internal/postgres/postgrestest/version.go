package postgrestest

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/postgres"
)

// oldestBinDirectory is where Debian installs the oldest supported version.
var oldestBinDirectory = fmt.Sprintf("/usr/lib/postgresql/%d/bin", postgres.MinMajorVersion)

// selectedInstallations has a *postgres.Installation by the name of each subtest of RunOnEachVersion.
var selectedInstallations sync.Map

// RunOnEachVersion runs test in parallel subtests, in which FindInstallation and so StartServers use the default
// installation and the oldest supported version. The latter is omitted if it is not installed, or if the environment selects one.
func RunOnEachVersion(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	installations := []*postgres.Installation{FindInstallation(t)}
	oldest, err := postgres.OpenInstallation(oldestBinDirectory)
	if err == nil && oldest.MajorVersion != installations[0].MajorVersion && os.Getenv(postgres.BinDirectoryVariable) == "" {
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

// FindInstallation returns the installation that RunOnEachVersion selected for t or a parent of t, or else the default one.
func FindInstallation(t testing.TB) *postgres.Installation {
	t.Helper()
	for name := t.Name(); strings.Contains(name, "/"); name = name[:strings.LastIndex(name, "/")] {
		if installation, isSelected := selectedInstallations.Load(name); isSelected {
			return installation.(*postgres.Installation)
		}
	}
	installation, err := postgres.FindInstallation()
	require.NoError(t, err)
	return installation
}
