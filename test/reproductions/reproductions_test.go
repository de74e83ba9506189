// Package reproductions_test runs the scripts in its subdirectories. Each shows one bug on a cluster of its own.
package reproductions_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/harness"
)

const (
	scriptTimeout = 5 * time.Minute
	// faultExitStatus means that an assertion failed. A failed set-up has status 2.
	faultExitStatus = 1
	// timeLimitMarker in a script makes it a part of TestTimedReproductions.
	timeLimitMarker = "\n# Checks a time limit.\n"
	// launcherScript gives the script its own names of network namespaces, and a TMPDIR that ends with the sandbox.
	launcherScript = `export TMPDIR=$PGREKEY_FAULT_SANDBOX && mount -t tmpfs -o mode=755 tmpfs "$TMPDIR" &&
		mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns || exit 2; exec env "$@"`
)

var (
	untimedJobCount = flag.Int("jobs", max(runtime.GOMAXPROCS(0)/2, 1), "the number of scripts that TestReproductions runs at a time")
	claimDirectory  = flag.String("claim-directory", "", "an empty directory by which several processes divide the scripts")

	// releasePattern matches the comment by which a script gets another $PGREKEY_RELEASED than the first release.
	releasePattern = regexp.MustCompile(`(?m)^# Upgrades from commit ([0-9a-f]+)\.$`)

	binaryPath string
	// interruptContext ends at Ctrl-C, which ends the sandboxes.
	interruptContext context.Context
)

func TestMain(m *testing.M) {
	var stop context.CancelFunc
	interruptContext, stop = harness.NotifyInterrupt(context.Background())
	defer stop()
	harness.RunWithBinary(interruptContext, os.Getenv("PGREKEY_TEST_BINARY"), nil, func(path string) {
		binaryPath = path
		m.Run()
	})
}

// listScripts returns the name of each script, such as key-updates/abort-loses-row, without the extension.
func listScripts(t *testing.T) (names []string) {
	t.Helper()
	paths, err := filepath.Glob("*/*.sh")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		names = append(names, strings.TrimSuffix(path, ".sh"))
	}
	return names
}

// readRelease returns the release from which the script at path upgrades, if it does.
func readRelease(t *testing.T, path string) string {
	t.Helper()
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	if match := releasePattern.FindSubmatch(source); match != nil {
		return harness.FindRelease(t, string(match[1]))
	}
	return harness.FirstRelease
}

// runScript returns the exit status of the script, the last line of its standard output, and the refusals that it accepted.
func runScript(t *testing.T, name string, environment []string) (exitStatus int, verdict string, refusals []string) {
	t.Helper()
	path, err := filepath.Abs(name + ".sh")
	require.NoError(t, err)
	var output, errorOutput bytes.Buffer
	commandLine := append(append([]string{"sh", "-c", launcherScript, "launcher"}, environment...),
		"PGREKEY_RELEASED="+harness.BuildRelease(t, readRelease(t, path)), "EVIDENCE_DIRECTORY="+harness.CreateEvidenceDirectory(t), path)
	ctx, cancel := context.WithTimeout(interruptContext, scriptTimeout)
	defer cancel()
	err = faults.RunSandbox(ctx, &output, &errorOutput, commandLine...)
	t.Log(errorOutput.String() + output.String())
	require.NoError(t, ctx.Err())
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		exitStatus = exitError.ExitCode()
	} else {
		require.NoError(t, err)
	}
	text := strings.TrimSpace(output.String())
	return exitStatus, text[strings.LastIndexByte(text, '\n')+1:], listRefusals(errorOutput.String())
}

// claimScript reports whether this process must run the script, because no other one with the same claimDirectory has claimed it.
func claimScript(name string) (bool, error) {
	if *claimDirectory == "" {
		return true, nil
	}
	err := os.Mkdir(filepath.Join(*claimDirectory, url.PathEscape(name)), 0o700)
	if errors.Is(err, fs.ErrExist) {
		return false, nil
	}
	return err == nil, err
}

// runScripts runs the scripts as subtests, at most jobCount at a time, and waits for them.
func runScripts(t *testing.T, names []string, jobCount int, environment []string) {
	t.Helper()
	expectedFailures, permittedRefusals := readExpectedFailures(t), readPermittedRefusals(t)
	var group errgroup.Group
	group.SetLimit(jobCount)
	for _, name := range names {
		group.Go(func() error {
			if isClaimed, err := claimScript(name); !isClaimed {
				return err
			}
			t.Run(name, func(t *testing.T) {
				exitStatus, verdict, refusals := runScript(t, name, environment)
				require.NoError(t, checkOutcome(expectedFailures[name], exitStatus, verdict))
				require.NoError(t, checkRefusals(permittedRefusals[name], refusals))
			})
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestReproductions(t *testing.T) {
	// Each further thread of the 8 or more pgrekey processes costs CPU time, because Go wakes idle ones (journal/decisions/test-stages.md).
	runSelectedScripts(t, false, *untimedJobCount, "GOMAXPROCS=2")
}

// TestTimedReproductions needs cores that no other test uses.
func TestTimedReproductions(t *testing.T) {
	runSelectedScripts(t, true, harness.CountConcurrentClusters())
}

func runSelectedScripts(t *testing.T, areTimed bool, jobCount int, environment ...string) {
	t.Helper()
	shorttest.SkipServerTest(t)
	if err := faults.CheckSandboxSupport(interruptContext); err != nil {
		require.Empty(t, os.Getenv("CI"), err)
		t.Skip(err)
	}
	binDirectory := postgrestest.FindInstallation(t).BinDirectory
	environment = append(environment,
		"PGREKEY="+binaryPath, "POSTGRES_BIN="+binDirectory,
		"CACHING_POSTGRES_BIN="+createCachingBinDirectory(t, binDirectory), "PYTHONDONTWRITEBYTECODE=1")
	names := slices.DeleteFunc(listScripts(t), func(name string) bool {
		source, err := os.ReadFile(name + ".sh")
		require.NoError(t, err)
		return bytes.Contains(source, []byte(timeLimitMarker)) != areTimed
	})
	runScripts(t, names, jobCount, environment)
}
