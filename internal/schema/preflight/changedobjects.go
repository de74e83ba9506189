package preflight

import "slices"

// ListChangedObjects returns the sorted keys of drift.Digests whose definitions in s are new or differ from those in earlier.
func (s *ShardSchema) ListChangedObjects(earlier *ShardSchema) (objects []string) {
	for key, digest := range s.digests {
		if !key.isData && earlier.digests[key] != digest {
			objects = append(objects, key.object)
		}
	}
	slices.Sort(objects)
	return objects
}
