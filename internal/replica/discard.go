package replica

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pgrekey/pgrekey/internal/fileutil"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// A replica is unusable from the start of a rewind, or the end of a base backup, until it is consistent.
// It must not look like one that never acknowledged a commit, so it votes with the end of its former WAL.

// discardedFileName is beside the data directory, and has shardmap.Vote.DiscardedPosition.
const discardedFileName = "discarded"

func (r *replica) recordDiscardedPosition(position shardmap.WALPosition) error {
	content, err := json.Marshal(position)
	if err != nil {
		return err
	}
	return fileutil.WriteDurably(filepath.Join(r.instance.Directory, discardedFileName), content)
}

// readDiscardedPosition returns zero if the replica has never discarded WAL.
func (r *replica) readDiscardedPosition() (position shardmap.WALPosition, err error) {
	content, err := os.ReadFile(filepath.Join(r.instance.Directory, discardedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return position, nil
	} else if err != nil {
		return position, err
	}
	err = json.Unmarshal(content, &position)
	return position, err
}
