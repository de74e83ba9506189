package preflight

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/pgsoftware"
)

// DeriveRequiredSoftware returns what the new shards need to replace all of sources. It
// returns a *refusal.Error if the controller's pg_dump, whose major version is dumpVersion, cannot read them.
func DeriveRequiredSoftware(sources map[string]pgsoftware.Software, omittedLibraries []string, dumpVersion int) (pgsoftware.Software, error) {
	var required pgsoftware.Software
	for _, source := range sources {
		required.MajorVersion, required.Extensions = max(required.MajorVersion, source.MajorVersion), source.Extensions
		required.Libraries = append(required.Libraries, source.Libraries...)
	}
	slices.Sort(required.Libraries)
	required.Libraries = slices.DeleteFunc(slices.Compact(required.Libraries), func(name string) bool {
		return slices.Contains(omittedLibraries, name)
	})
	var findings report
	if dumpVersion < required.MajorVersion {
		findings.addProblem(fmt.Sprintf("the leading controller has pg_dump %d, which cannot read the schema of the shards' PostgreSQL %d",
			dumpVersion, required.MajorVersion),
			fmt.Sprintf("set postgres.bin_directory of every controller to version %d or later, and restart them", required.MajorVersion))
	}
	return required, findings.getRefusal()
}

// CheckAttachedSoftware returns a *refusal.Error if one of targets, which are by shard, lacks a library of required.
func (p *Plan) CheckAttachedSoftware(required pgsoftware.Software, targets map[string]pgsoftware.Software) error {
	var findings report
	newestVersion := 0
	for _, target := range targets {
		newestVersion = max(newestVersion, target.MajorVersion)
	}
	findings.checkMajorVersion(p, required.MajorVersion, cmp.Or(newestVersion, required.MajorVersion))
	findings.checkLibraries(required, targets, "shared_preload_libraries of those servers, and restart them")
	p.warnOfMissingStatistics(required, listNames(targets, func(target pgsoftware.Software) bool {
		return !slices.Contains(target.Libraries, pgsoftware.StatisticsLibrary)
	}))
	return findings.getRefusal()
}

// CheckHostSoftware returns a *refusal.Error unless hosts, which are by name, can run the new shards. It sets Target.Libraries.
func (p *Plan) CheckHostSoftware(required pgsoftware.Software, hosts map[string]pgsoftware.Software) error {
	var findings report
	newestVersion := required.MajorVersion
	for _, host := range hosts {
		newestVersion = max(newestVersion, host.MajorVersion)
	}
	if names := listNames(hosts, func(host pgsoftware.Software) bool { return host.MajorVersion < newestVersion }); names != "" {
		findings.addProblem(fmt.Sprintf("the new shards need PostgreSQL %d, as on the current shards or on their other hosts, "+
			"but there is an older major version on %s", newestVersion, names), "choose hosts of that version with --hosts")
	}
	findings.checkMajorVersion(p, required.MajorVersion, newestVersion)
	for _, extension := range required.Extensions {
		isMissing := func(host pgsoftware.Software) bool {
			return host.Extensions != nil && !slices.Contains(host.Extensions, extension)
		}
		if names := listNames(hosts, isMissing); names != "" {
			findings.addProblem(fmt.Sprintf("extension %q is not installed on %s", extension, names), "install its package there")
		}
	}
	findings.checkLibraries(required, hosts, "shared_preload_libraries in postgres.settings, and restart those agents")
	names := listNames(hosts, func(host pgsoftware.Software) bool {
		return !slices.Contains(slices.Concat(host.Extensions, host.Libraries), pgsoftware.StatisticsLibrary)
	})
	if p.warnOfMissingStatistics(required, names); names == "" && slices.Contains(required.Libraries, pgsoftware.StatisticsLibrary) {
		p.Target.Libraries = []string{pgsoftware.StatisticsLibrary}
	}
	return findings.getRefusal()
}

func (r *report) checkLibraries(required pgsoftware.Software, targets map[string]pgsoftware.Software, remedyEnd string) {
	for _, library := range required.Libraries {
		isMissing := func(target pgsoftware.Software) bool { return len(target.ListMissingLibraries([]string{library})) > 0 }
		if names := listNames(targets, isMissing); names != "" {
			r.addProblem(fmt.Sprintf("the current shards preload the library %s, but it is not preloaded on %s", library, names),
				fmt.Sprintf("add it to %s; or pass --omit-library %s if the new shards do not need it", remedyEnd, library))
		}
	}
}

func (p *Plan) warnOfMissingStatistics(required pgsoftware.Software, names string) {
	if names != "" && slices.Contains(required.Libraries, pgsoftware.StatisticsLibrary) {
		p.Warnings = append(p.Warnings, pgsoftware.StatisticsLibrary+" will not be preloaded on "+names+", so its view cannot be read there")
	}
}

// listNames returns the sorted keys of targets for which isListed is true, separated by commas.
func listNames(targets map[string]pgsoftware.Software, isListed func(pgsoftware.Software) bool) string {
	return strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(targets)), func(name string) bool { return !isListed(targets[name]) }), ", ")
}
