// Package config defines the configuration file and the credentials of a cluster.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/pgrekey/pgrekey/internal/fileutil"
)

// goTypePattern matches the end of the decoder's message for an unknown key, which names a Go type.
var goTypePattern = regexp.MustCompile(`not found in type .*`)

// ReadYAML decodes the file at path into value. An unknown key is an error.
func ReadYAML(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(value); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s is empty", path)
	} else if typeError, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError {
		return fmt.Errorf("%s: %s", path, goTypePattern.ReplaceAllString(strings.Join(typeError.Errors, "\n  "),
			"not found among the valid keys; check its spelling and indentation"))
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteYAML atomically replaces the file at path with value. Only its owner can read the file.
func WriteYAML(path string, value any) error {
	content, err := yaml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return fileutil.WriteDurably(path, content)
}
