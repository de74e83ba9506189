// Package postgres connects to PostgreSQL as the administrator, and runs its programs and instances.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// The supported major versions.
const (
	MinMajorVersion = 15
	MaxMajorVersion = 18
)

// BinDirectoryVariable is the environment variable that selects the installation.
const BinDirectoryVariable = "PGREKEY_POSTGRES_BIN"

var versionPattern = regexp.MustCompile(`\(PostgreSQL\) ((\d+)\S*)`)

// settingErrorPattern captures a complaint about one setting, without the position in the temporary file.
var settingErrorPattern = regexp.MustCompile(`(?m)(?:LOG|DETAIL|HINT):  (.*?)(?: in file ".*)?$`)

// Installation is a directory with the PostgreSQL server and client programs.
type Installation struct {
	BinDirectory string
	MajorVersion int

	lz4Once      sync.Once
	isLZ4BuiltIn bool
}

// FindInstallation returns the installation that BinDirectoryVariable names or,
// without it, the newest one in the usual directories.
func FindInstallation() (*Installation, error) {
	if directory := os.Getenv(BinDirectoryVariable); directory != "" {
		installation, err := OpenInstallation(directory)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", BinDirectoryVariable, err)
		}
		return installation, nil
	}
	var newest *Installation
	for _, directory := range listCandidateDirectories() {
		installation, err := OpenInstallation(directory)
		if err == nil && (newest == nil || installation.MajorVersion > newest.MajorVersion) {
			newest = installation
		}
		if newest != nil && newest.MajorVersion == MaxMajorVersion {
			break
		}
	}
	if newest == nil {
		return nil, fmt.Errorf("found no PostgreSQL %d to %d server with a recent minor version; install one, "+
			"or set %s to the directory that contains initdb",
			MinMajorVersion, MaxMajorVersion, BinDirectoryVariable)
	}
	return newest, nil
}

// OpenInstallation returns the installation in binDirectory, or FindInstallation's if that is empty.
func OpenInstallation(binDirectory string) (*Installation, error) {
	if binDirectory == "" {
		return FindInstallation()
	}
	binDirectory, err := filepath.Abs(binDirectory)
	if err != nil {
		return nil, err
	}
	installation := &Installation{BinDirectory: binDirectory}
	output, err := exec.CommandContext(context.Background(), installation.GetProgramPath("postgres"), "--version").Output()
	match := versionPattern.FindSubmatch(output)
	if match == nil {
		return nil, errors.Join(fmt.Errorf("directory %s has no working postgres program", binDirectory), err)
	}
	installation.MajorVersion, err = strconv.Atoi(string(match[2]))
	if err != nil || installation.MajorVersion < MinMajorVersion || installation.MajorVersion > MaxMajorVersion {
		return nil, fmt.Errorf("directory %s has PostgreSQL %s; use version %d to %d", binDirectory, match[1], MinMajorVersion, MaxMajorVersion)
	}
	if update := FindRequiredUpdate(string(match[1])); update != "" {
		return nil, fmt.Errorf("directory %s has PostgreSQL %s, whose replication can lose writes; update it to %s or later",
			binDirectory, match[1], update)
	}
	return installation, nil
}

// FindInstallationOfVersion returns the first installation of majorVersion in the usual directories, or nil.
func FindInstallationOfVersion(majorVersion int) *Installation {
	for _, directory := range listCandidateDirectories() {
		if installation, err := OpenInstallation(directory); err == nil && installation.MajorVersion == majorVersion {
			return installation
		}
	}
	return nil
}

// CheckSettings fails with PostgreSQL's own message if settings has an unknown name or an invalid value.
func (i *Installation) CheckSettings(ctx context.Context, settings map[string]string) error {
	// With -C first, the program only reads the file, so it needs no data directory and also runs as root.
	command := exec.CommandContext(ctx, i.GetProgramPath("postgres"), "-C", "port", "-D", "/")
	command.Env = buildEnvironment()
	command.Args = append(command.Args, "--config-file="+passContent(command, formatConfiguration(settings)))
	if output, err := command.CombinedOutput(); err != nil {
		var messages []string
		for _, match := range settingErrorPattern.FindAllSubmatch(output, -1) {
			if !strings.Contains(string(match[1]), "postgresql.auto.conf") { // There is none, which PostgreSQL mentions too.
				messages = append(messages, string(match[1]))
			}
		}
		return errors.New(cmp.Or(strings.Join(messages, "; "), fmt.Sprintf("%s: %s", err, output)))
	}
	return nil
}

func listCandidateDirectories() []string {
	directories := []string{"/opt/pgrekey/postgresql-18/bin"}
	if cacheDirectory, err := os.UserCacheDir(); err == nil {
		directories = append(directories, filepath.Join(cacheDirectory, "pgrekey", "postgresql-18", "bin"))
	}
	if path, err := exec.LookPath("postgres"); err == nil {
		if path, err = filepath.EvalSymlinks(path); err == nil {
			directories = append(directories, filepath.Dir(path))
		}
	}
	debianDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // The pattern is valid.
	return append(directories, debianDirectories...)
}

// GetProgramPath returns the path of a program such as psql.
func (i *Installation) GetProgramPath(program string) string {
	return filepath.Join(i.BinDirectory, program)
}
