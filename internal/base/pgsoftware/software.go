// Package pgsoftware describes the version, the libraries and the extensions of a PostgreSQL server.
package pgsoftware

import "slices"

// StatisticsLibrary is the one library that new managed shards preload because the old ones do.
const StatisticsLibrary = "pg_stat_statements"

// Software describes what a server runs, or what a host's instances would run.
type Software struct {
	MajorVersion int `json:"major_version"`
	// Libraries has the sorted names of the preloaded libraries.
	Libraries []string `json:"libraries,omitempty"`
	// Extensions has a server's created extensions, or a host's available ones. It is nil for a host without pg_config.
	Extensions []string `json:"extensions,omitempty"`
}

// ListMissingLibraries returns those of required that s does not preload, except StatisticsLibrary, whose absence changes no behavior.
func (s Software) ListMissingLibraries(required []string) []string {
	return slices.DeleteFunc(slices.Clone(required), func(name string) bool {
		return name == StatisticsLibrary || slices.Contains(s.Libraries, name)
	})
}
