package sqlroute

import (
	"regexp"
	"slices"
	"strings"
)

// A router that runs the deferred triggers before the commit must restore the modes of the constraints for those triggers' writes.
// That matters for a nested trigger: a deferrable one that writes, and that another deferrable trigger can fire.

// constraintCommandPattern captures the names of a SET CONSTRAINTS in the result of normalizeCode, and its mode.
var constraintCommandPattern = regexp.MustCompile(` set constraints ([^;]*?) ?(deferred|immediate|;)`)

// DeferredModes describes the stored code of a statement or a transaction whose modes a router may be unable to restore.
type DeferredModes struct {
	NestedTriggers []string `json:"nested_triggers"`
	// SetNames has the names in the code's SET CONSTRAINTS, in lower case. It has "?" for a computed one,
	// and "all" if a deferrable trigger can defer all.
	SetNames []string `json:"set_names"`
}

// AddModes adds the names of other.
func (m *DeferredModes) AddModes(other DeferredModes) {
	m.NestedTriggers, m.SetNames = appendDistinct(m.NestedTriggers, other.NestedTriggers...), appendDistinct(m.SetNames, other.SetNames...)
}

// indexDeferredModes sets s.hasDeferredQueryRead, and Effects.DeferredModes in s.effects, which must be complete otherwise.
func (s *schema) indexDeferredModes() {
	for _, codes := range s.effects.ofEvent {
		for position := range codes {
			if fired := &codes[position]; fired.code != nil {
				fired.effects.DeferredModes = s.effects.findDeferredModes(fired)
				s.hasDeferredQueryRead = s.hasDeferredQueryRead || fired.code.IsDeferrable && strings.Contains(fired.code.Text, "current_query (")
			}
		}
	}
}

func (i *effectIndex) findDeferredModes(fired *firedCode) (modes DeferredModes) {
	if modes.SetNames = listSetConstraints(fired.code, fired.code.IsDeferrable); !fired.code.IsDeferrable {
		return modes
	}
	_, writes := i.collectFiredEffects(*fired)
	for _, event := range writes {
		for _, nested := range i.ofEvent[event] {
			if nested.code == nil {
				continue
			}
			modes.SetNames = appendDistinct(modes.SetNames, listSetConstraints(nested.code, true)...)
			if nested.code.IsDeferrable && nested.code.canWrite() {
				modes.NestedTriggers = appendDistinct(modes.NestedTriggers, nested.code.Name)
			}
		}
	}
	return modes
}

// listSetConstraints returns DeferredModes.SetNames for code. The shard can detect the ALL of code that runs before the commit.
func listSetConstraints(code *CodeEffects, runsAtCommit bool) (names []string) {
	if !strings.Contains(code.Text, "constraints") {
		return nil
	}
	for _, match := range constraintCommandPattern.FindAllStringSubmatch(normalizeCode(code.Text), -1) {
		for name := range strings.SplitSeq(match[1], " , ") {
			if name = name[strings.LastIndex(name, ".")+1:]; name == "" || strings.Contains(name, "%") {
				name = "?"
			}
			if !slices.Contains(names, name) && (name != "all" || runsAtCommit && match[2] == "deferred") {
				names = append(names, name)
			}
		}
	}
	return names
}
