package postgres

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/pgsoftware"
)

// preloadSettingNames are the settings that load a library into every session.
var preloadSettingNames = []string{"shared_preload_libraries", "session_preload_libraries"}

// softwareQuery also finds a library by its parameters, because preloadSettingNames need pg_read_all_settings.
const softwareQuery = `SELECT ARRAY(SELECT extname::text FROM pg_catalog.pg_extension ORDER BY 1), coalesce(string_agg(
		CASE WHEN name = ANY ($1::text[]) THEN setting ELSE split_part(name, '.', 1) END, ','), '')
	FROM pg_catalog.pg_settings WHERE name = ANY ($1::text[])
		OR strpos(name, '.') > 0 AND NOT pg_catalog.pg_has_role('pg_read_all_settings', 'USAGE')`

// ReadSoftware needs a new session, in which no statement has loaded a further library.
func ReadSoftware(ctx context.Context, conn *pgx.Conn) (pgsoftware.Software, error) {
	software, libraryList := pgsoftware.Software{MajorVersion: GetMajorVersion(conn.PgConn())}, ""
	err := conn.QueryRow(ctx, softwareQuery, preloadSettingNames).Scan(&software.Extensions, &libraryList)
	software.Libraries = ParseLibraries(libraryList)
	return software, err
}

// DescribeSoftware returns the Software of instances with the operator's settings.
func (i *Installation) DescribeSoftware(ctx context.Context, settings map[string]string) pgsoftware.Software {
	var libraryLists []string
	for name, value := range settings {
		if slices.Contains(preloadSettingNames, strings.ToLower(name)) {
			libraryLists = append(libraryLists, value)
		}
	}
	software := pgsoftware.Software{MajorVersion: i.MajorVersion, Libraries: ParseLibraries(strings.Join(libraryLists, ","))}
	if shareDirectory, err := exec.CommandContext(ctx, i.GetProgramPath("pg_config"), "--sharedir").Output(); err == nil {
		paths, _ := filepath.Glob(filepath.Join(strings.TrimSpace(string(shareDirectory)), "extension", "*.control")) // An error leaves nil.
		for _, path := range paths {
			software.Extensions = append(software.Extensions, strings.TrimSuffix(filepath.Base(path), ".control"))
		}
	}
	return software
}

// ParseLibraries returns the sorted names in a value of shared_preload_libraries. It omits plpgsql, which every server loads on demand.
func ParseLibraries(list string) (names []string) {
	for path := range strings.SplitSeq(list, ",") {
		if name := strings.TrimSuffix(filepath.Base(strings.Trim(path, ` "`)), ".so"); name != "." && name != "plpgsql" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
