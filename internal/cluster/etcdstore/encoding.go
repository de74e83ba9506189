package etcdstore

import (
	"crypto/rand"
	"encoding/json"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// statePrefix covers the keys of a shardmap.State.
	statePrefix   = "/pgrekey/state/"
	mapKey        = statePrefix + "map"
	definitionKey = statePrefix + "map-definition"
	settingsKey   = statePrefix + "settings"
	groupPrefix   = statePrefix + "groups/"
	hostPrefix    = statePrefix + "hosts/"
	// watermarksKey changes every second, so it is outside the watched prefix.
	watermarksKey = "/pgrekey/watermarks"
)

// envelope is the stored form of every value.
type envelope[T any] struct {
	FormatVersion int `json:"format_version"`
	// WriteID distinguishes a write whose reply was lost from another process's write of an equal value.
	WriteID string `json:"write_id"`
	Value   *T     `json:"value"`
}

// getFormatVersion returns the version with which key is written. Every process reads mapKey, so that key alone
// locks out an earlier release, and a new agent or command that runs before the upgrade does not.
func getFormatVersion(key string) int {
	if key == mapKey {
		return shardmap.FormatVersion
	}
	return shardmap.OldestFormatVersion
}

func encodeValue[T any](key string, value *T) (string, error) {
	encoded, err := json.Marshal(envelope[T]{FormatVersion: getFormatVersion(key), WriteID: rand.Text(), Value: value})
	if err != nil {
		return "", fmt.Errorf("encode etcd key %s: %w", key, err)
	}
	if len(encoded) > maxValueSize {
		return "", fmt.Errorf("etcd key %s would have %d bytes, above the limit of %d; use fewer tables or ranges",
			key, len(encoded), maxValueSize)
	}
	return string(encoded), nil
}

func decodeValue[T any](key string, encoded []byte) (*T, error) {
	decoded := envelope[T]{Value: new(T)}
	err := json.Unmarshal(encoded, &decoded)
	if decoded.FormatVersion < shardmap.OldestFormatVersion || decoded.FormatVersion > shardmap.FormatVersion {
		return nil, fmt.Errorf("etcd key %s has format version %d, but this pgrekey reads version %d; run the release that wrote it",
			key, decoded.FormatVersion, shardmap.FormatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("decode etcd key %s: %w", key, err)
	}
	return decoded.Value, nil
}
