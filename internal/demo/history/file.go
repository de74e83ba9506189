package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// batchLength keeps each gob message far below that format's size limit.
const batchLength = 1 << 16

// Save writes the history to path. An empty batch ends the file, so that Load detects truncation.
func (h History) Save(path string) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	encoder := gob.NewEncoder(file)
	for batch := range slices.Chunk(h, batchLength) {
		if err := encoder.Encode(batch); err != nil {
			return fmt.Errorf("write history %s: %w", path, err)
		}
	}
	return encoder.Encode(History{})
}

// LoadFile merges the histories that Save wrote to paths.
func LoadFile(paths ...string) (History, error) {
	var merged History
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		merged, err = appendBatches(merged, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("history %s is truncated or corrupt: %w", path, err)
		}
	}
	return merged, nil
}

func appendBatches(merged History, reader io.Reader) (History, error) {
	for decoder := gob.NewDecoder(reader); ; {
		var batch History
		if err := decoder.Decode(&batch); err != nil || len(batch) == 0 {
			return merged, err
		}
		merged = append(merged, batch...)
	}
}
