package router

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/base/memory"
)

// A read is repeated if two shards return the same assumed key; sqlroute/uniquekey.go has the reason.

const (
	// maxComparedKeyCount limits the keys that one attempt remembers. Later rows are still compared with those.
	maxComparedKeyCount = 1 << 20
	comparedKeyBytes    = 48
	// maxDuplicateKeyCount is the number of attempts with the same key twice from which the rows really violate the assumption.
	// The statement then returns them, so that they can be repaired.
	maxDuplicateKeyCount = 16
)

var errDuplicateKey = &transientError{cause: errors.New("two shards have returned the same value of a key that is assumed to be unique")}

// keyComparison has the assumed keys of one attempt.
type keyComparison struct {
	shards        *shardConnector
	history       *duplicateKeyHistory
	sourceIndexes map[int64]int
	memory        memory.Reservation
}

// duplicateKeyHistory counts the attempts that have failed for hash, since the last that failed for another.
type duplicateKeyHistory struct {
	hash         int64
	attemptCount int
}

// addKeys is the sqlroute.Merger.CheckKeyHashes of the attempt.
func (c *keyComparison) addKeys(sourceIndex int, hashes []byte) error {
	history := c.history
	if history.attemptCount == maxDuplicateKeyCount || len(hashes) == 0 {
		return nil
	}
	for text := range bytes.SplitSeq(hashes, []byte{','}) {
		hash, err := strconv.ParseInt(string(text), 10, 64)
		switch earlierIndex, isKnown := c.sourceIndexes[hash]; {
		case err != nil:
			return err
		case !isKnown && len(c.sourceIndexes) < maxComparedKeyCount:
			c.sourceIndexes[hash] = sourceIndex
		case isKnown && earlierIndex != sourceIndex:
			if history.hash != hash {
				*history = duplicateKeyHistory{hash: hash}
			}
			history.attemptCount++
			return errDuplicateKey
		}
	}
	return c.shards.memory.reserveBytes(c.shards.request.ctx, &c.memory, comparedKeyBytes*len(c.sourceIndexes))
}
