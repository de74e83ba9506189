package postgrestest

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// templateEntry is a file or a directory that initdb created.
type templateEntry struct {
	relativePath string
	isDirectory  bool
	content      []byte
}

type templateKey struct{ binDirectory, administratorUser string }

var (
	templateMutex sync.Mutex
	// templates is in memory, so that a test process leaves no file behind.
	templates = map[templateKey][]templateEntry{}
)

// copyTemplate has the effect of instance.RunInitdb, which takes a CPU-second and so runs once in each process.
// Each copy has a system identifier of its own.
func copyTemplate(ctx context.Context, instance *postgres.Instance) error {
	entries, err := loadTemplate(ctx, instance)
	if err != nil {
		return err
	}
	if err := instance.CreateDirectory(); err != nil {
		return err
	}
	for _, entry := range entries {
		path := instance.GetDataPath(entry.relativePath)
		if entry.isDirectory {
			err = os.Mkdir(path, 0o700)
		} else {
			err = os.WriteFile(path, entry.content, 0o600)
		}
		if err := errors.Join(err, postgres.SetOwner(path)); err != nil {
			return err
		}
	}
	if err := physical.Directory(instance.GetDataPath()).AssignSystemID(); err != nil {
		return err
	}
	command, err := instance.CreateCommand(ctx, "pg_resetwal")
	if err != nil {
		return err
	}
	return command.Execute(filepath.Join(command.Directory, postgres.DataDirectoryName))
}

// loadTemplate returns the result of initdb without its WAL segments, parents first. It leaves instance without a data directory.
func loadTemplate(ctx context.Context, instance *postgres.Instance) ([]templateEntry, error) {
	templateMutex.Lock()
	defer templateMutex.Unlock()
	key := templateKey{instance.Installation.BinDirectory, instance.Credentials.AdministratorUser}
	if entries, isLoaded := templates[key]; isLoaded {
		return entries, nil
	}
	if err := instance.RunInitdb(ctx); err != nil {
		return nil, err
	}
	var entries []templateEntry
	files := os.DirFS(instance.GetDataPath())
	err := fs.WalkDir(files, ".", func(path string, file fs.DirEntry, err error) error {
		if err != nil || !file.IsDir() && filepath.Dir(path) == "pg_wal" {
			return err
		}
		entry := templateEntry{relativePath: path, isDirectory: file.IsDir()}
		if !entry.isDirectory {
			entry.content, err = fs.ReadFile(files, path)
		}
		entries = append(entries, entry)
		return err
	})
	if err != nil {
		return nil, err
	}
	templates[key] = entries
	return entries, os.RemoveAll(instance.GetDataPath())
}
