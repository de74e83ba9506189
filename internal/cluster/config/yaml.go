// Package config defines the configuration file and the credentials of a cluster.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
)

// ReadYAML decodes the file at path into value. An unknown key is an error. No error contains a password.
func ReadYAML(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decodeYAML(content, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeYAML(content []byte, value any) error {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return err
	}
	lines := strings.Split(string(content), "\n")
	if err := checkCharacters(lines); err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(value); errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	} else if err != nil {
		return explainDecodeError(err, lines)
	}
	var nextDocument any
	if err := decoder.Decode(&nextDocument); nextDocument != nil || err != nil && !errors.Is(err, io.EOF) {
		return errors.New("the file has more than one YAML document; remove the --- between them")
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return explainDecodeError(err, lines)
	}
	return checkScalars(&document, "")
}

// WriteYAML atomically replaces the file at path with value. Only its owner can read the file.
func WriteYAML(path string, value any) error {
	content, err := yaml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return fileutil.WriteDurably(path, content)
}
