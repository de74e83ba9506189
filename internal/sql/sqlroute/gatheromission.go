package sqlroute

import "strings"

// The read computes every fragment, but PostgreSQL evaluates a subquery only if a row needs it. So after an error in the read,
// the caller finds the fragments that fail and omits them. The final statement then fails only if it scans one of those.

const (
	// maxOmittableFragmentCount bounds the number of reads that follow an error.
	maxOmittableFragmentCount = 16
	// omissionMarker is the only value of an omitted fragment. Its cast to integer fails.
	omissionMarker = "pgrekey_omitted_fragment"
)

// FragmentSet has the bit 1 << index for each fragment.
type FragmentSet uint32

func (s FragmentSet) contains(index int) bool {
	return index < maxOmittableFragmentCount && s&(1<<index) != 0
}

// ListOmittableFragments returns each fragment that OmitFragments accepts. That excludes the matching rows of a write.
func (g *Gather) ListOmittableFragments() (fragments []FragmentSet) {
	count := len(g.firstColumns) - 1
	if g.lockSQL != "" {
		count--
	}
	for index := range min(count, maxOmittableFragmentCount) {
		fragments = append(fragments, 1<<index)
	}
	return fragments
}

// OmitFragments makes the next reads return the other fragments, in full: a semi-join could need the values of an omitted one.
func (g *Gather) OmitFragments(omitted FragmentSet) error {
	key := g.key
	key.omitted = omitted
	divided, err := g.plan.planGather(g.layouts, key)
	if err != nil {
		return err
	}
	g.gatherPlan = divided
	g.DisableSemiJoins()
	return nil
}

// markOmittedFragments requires empty arrays.
func (g *Gather) markOmittedFragments() {
	for index, first := range g.firstColumns[:len(g.firstColumns)-1] {
		if g.key.omitted.contains(index) {
			g.arrays[first] = append(g.arrays[first], omissionMarker...)
		}
	}
}

// IsOmissionError reports whether message is that of a final statement that has scanned an omitted fragment.
func IsOmissionError(message string) bool { return strings.Contains(message, omissionMarker) }
