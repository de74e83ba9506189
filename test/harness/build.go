// Package harness builds the pgrekey binary for tests and benchmarks, and signals its processes.
package harness

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// BuildBinary compiles pgrekey into directory and returns its path. The working directory must be inside the module.
func BuildBinary(ctx context.Context, directory string, buildTags ...string) (string, error) {
	path := filepath.Join(directory, "pgrekey")
	if output, err := exec.CommandContext(ctx, "go", "build", "-tags", strings.Join(buildTags, ","), "-o", path,
		"github.com/pgrekey/pgrekey/cmd/pgrekey").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build pgrekey: %w\n%s", err, output)
	}
	return path, nil
}
