package postgres

import (
	"bytes"
	"context"
	"path/filepath"
	"time"
)

// RunScript runs a shell script in the data directory, as its owner, with shard in $PGREKEY_SHARD.
func (i *Instance) RunScript(ctx context.Context, shard, script string, arguments ...string) (errorOutput []byte, err error) {
	command, err := i.CreateCommand(ctx, "postgres")
	if err != nil {
		return nil, err
	}
	// The script changes the directory itself, because command.Directory can name an inherited descriptor.
	command.Path, command.Args = "/bin/sh", []string{"sh"}
	command.Env = append(command.Env, "PGREKEY_SHARD="+shard)
	var buffer bytes.Buffer
	command.Stderr, command.WaitDelay = &buffer, time.Second
	err = command.RunWithArguments(append([]string{
		"-c", `cd -P "$1" || exit 2; shift; ` + script, "sh", filepath.Join(command.Directory, DataDirectoryName),
	}, arguments...)...)
	return buffer.Bytes(), err
}
