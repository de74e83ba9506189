package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// libraryErrorPattern captures the complaint about a library that cannot be loaded.
var libraryErrorPattern = regexp.MustCompile(`FATAL:  ((?:could not access file|could not load library|incompatible library) .*)`)

// CheckLibraries fails with PostgreSQL's own message if settings preloads a library that cannot be loaded.
// That needs a data directory, so it creates the instance, which must be a temporary one, and deletes it again.
func (i *Instance) CheckLibraries(ctx context.Context, settings map[string]string) error {
	var libraryLists, pathArguments []string
	for name, value := range settings {
		switch name = strings.ToLower(name); {
		case name == "dynamic_library_path":
			pathArguments = []string{"--dynamic_library_path=" + value}
		case (name == "shared_preload_libraries" || name == "session_preload_libraries") && strings.TrimSpace(value) != "":
			libraryLists = append(libraryLists, value)
		}
	}
	if len(libraryLists) == 0 {
		return nil
	}
	defer os.RemoveAll(i.Directory)
	if err := os.RemoveAll(i.Directory); err != nil {
		return err
	}
	if err := i.Initialize(ctx, "postgres"); err != nil {
		return fmt.Errorf("create an instance to check the libraries: %w", err)
	}
	for _, libraries := range libraryLists {
		command, err := i.CreateCommand(ctx, "postgres")
		if err != nil {
			return err
		}
		// The program loads the libraries to compute this size. Any other failure can be due to the settings that it lacks.
		err = command.Execute(append([]string{"-C", "shared_memory_size", "-D", filepath.Join(command.Directory, DataDirectoryName),
			"--shared_preload_libraries=" + libraries}, pathArguments...)...)
		if match := libraryErrorPattern.FindStringSubmatch(fmt.Sprint(err)); match != nil {
			return errors.New(match[1])
		}
	}
	return nil
}
