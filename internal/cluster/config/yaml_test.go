package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzDecodeYAML replaces up to two bytes of a valid file with one other byte.
func FuzzDecodeYAML(f *testing.F) {
	const content = "roles:\n  - {name: web, password: SECRET}\n  - name: api\n    password: \"SECRET\"\n" +
		"shards: [postgres://mover:SECRET@one/shop]\n"
	for offset := range content {
		for _, character := range []byte("\t\n :,*&!{[\"'#x\xe9") {
			f.Add(uint8(offset), uint8(offset+int(character)), character) //nolint:gosec // Any value is valid.
		}
	}
	f.Fuzz(func(t *testing.T, offset, deletedCount uint8, inserted byte) {
		start := int(offset) % len(content)
		edited := content[:start] + string([]byte{inserted}) + content[min(start+int(deletedCount%3), len(content)):]
		var file struct {
			Roles  []struct{ Name, Password string }
			Shards []string
		}
		if err := decodeYAML([]byte(edited), &file); err != nil {
			require.NotContains(t, err.Error(), "SECRET", edited)
		}
	})
}
