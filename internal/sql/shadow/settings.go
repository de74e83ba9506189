package shadow

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// SettingsPath is where a router's admin listener answers a GET with the result of Recorder.ListSettingNames.
const SettingsPath = "/v1/shadow/settings"

// customNameSyntax captures the name of a custom setting.
const customNameSyntax = `([a-z_][\w$]*(?:\.[a-z_][\w$]*)+)`

var (
	// settingReadPattern captures no name if that is not a constant.
	settingReadPattern = regexp.MustCompile(`(?i)(?:current_setting"?\s*\(\s*'?|\bshow\s+"?)` + customNameSyntax + `?`)
	customNamePattern  = regexp.MustCompile(`(?i)^` + customNameSyntax + `$`)
)

// ListSettingNames returns the custom settings that the sampled statements can read. PostgreSQL does not list such settings.
func (r *Recorder) ListSettingNames() []string {
	isRead := map[string]bool{}
	for _, observed := range r.windows.Load() {
		for index := 0; observed != nil && index < slotCount; index++ {
			if counted := observed.slots[index].Load(); counted != nil {
				counted.addSettingNames(isRead)
			}
		}
	}
	return slices.Sorted(maps.Keys(isRead))
}

func (c *counter) addSettingNames(isRead map[string]bool) {
	c.mutex.Lock()
	samples := c.samples
	c.mutex.Unlock()
	for _, sample := range samples {
		if sample != nil && sample.IsolationLevel == "" { // Each statement of a transaction also has its own counter.
			sample.Statements[0].addSettingNames(isRead)
		}
	}
}

func (s *Statement) addSettingNames(isRead map[string]bool) {
	for _, match := range settingReadPattern.FindAllStringSubmatch(s.SQL, -1) {
		candidates := s.Values
		if match[1] != "" {
			candidates = [][]byte{[]byte(match[1])}
		}
		for _, name := range candidates {
			if customNamePattern.Match(name) {
				isRead[strings.ToLower(string(name))] = true
			}
		}
	}
}
