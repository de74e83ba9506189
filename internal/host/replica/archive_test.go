package replica

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormatArchiveCommand_IgnoresOnlyTheRefusalOfADuplicate(t *testing.T) {
	const inherited = "inherited\n"
	for name, test := range map[string]struct {
		readyContent, command, expectedOutput string
		expectedStatus                        int
	}{
		"new segment":              {"", "echo $PGREKEY_SHARD", "shard1_000", 0},
		"duplicate":                {"", "test ! -f %f", "", 1},
		"inherited segment":        {inherited, "cp %f copy && echo stored >&2", "stored", 0},
		"inherited duplicate":      {inherited, "test ! -f '%f' && cp %p %f", "", 0},
		"inherited, failed copy":   {inherited, "test ! -f absent/%f && cp %f absent/%f", "absent/segment", 1},
		"inherited, silent outage": {inherited, "cp %p absent/%f 2>/dev/null", "", 1},
		"inherited, other status":  {inherited, "exit 82", "", 82},
		"inherited, killed upload": {inherited, "sh -c 'kill -KILL $$'", "", 137},
	} {
		t.Run(name, func(t *testing.T) {
			script := strings.NewReplacer("%f", "segment", "%p", "pg_wal/segment").Replace(formatArchiveCommand("shard1_000", test.command))
			command := exec.CommandContext(t.Context(), "sh", "-c", script)
			command.Dir = t.TempDir()
			require.NoError(t, os.MkdirAll(filepath.Join(command.Dir, archiveStatusPrefix), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(command.Dir, archiveStatusPrefix, "segment.ready"), []byte(test.readyContent), 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "segment"), nil, 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "pg_wal", "segment"), nil, 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(command.Dir, duplicateScriptFileName), []byte(formatDuplicateScript(test.command)), 0o600))
			output, err := command.CombinedOutput()
			require.Equal(t, test.expectedStatus, command.ProcessState.ExitCode(), "%v: %s", err, output)
			require.Contains(t, string(output), test.expectedOutput)
		})
	}
}
