package applier

import (
	"errors"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	stageCopying   = shufflepb.StreamState_STAGE_COPYING
	stageDraining  = shufflepb.StreamState_STAGE_DRAINING
	stageStreaming = shufflepb.StreamState_STAGE_STREAMING
)

// errPurging makes a request wait until streamRecord.isPurging is false.
var errPurging = errors.New("the rows of the previous generation are not deleted yet")

// streamRecord is one row of pgrekey.stream. Its methods decide what each request does to it, without I/O.
type streamRecord struct {
	term, generation int64
	stage            shufflepb.StreamState_Stage
	// isPurging is true while rows or changes of earlier generations may exist. Until then, no row of this one is loaded.
	isPurging          bool
	startLSN           uint64
	startTransactionID uint32
	// copiedRanges has the bytes of a shardmap.RangeSet.
	copiedRanges string
	watermark    *shufflepb.Watermark
}

func (r streamRecord) getPosition() change.Position { return r.watermark.GetPosition().Decode() }

func (r streamRecord) checkTerm(request *shufflepb.Stream) error {
	if request.GetTerm() < r.term {
		return fmt.Errorf("%w: term %d is below %d", shuffle.ErrStreamMismatch, request.GetTerm(), r.term)
	}
	return nil
}

// checkGeneration is checkTerm for a request that belongs to the current generation.
func (r streamRecord) checkGeneration(request *shufflepb.Stream) error {
	if err := r.checkTerm(request); err != nil || request.GetGeneration() == r.generation {
		return err
	}
	return fmt.Errorf("%w: generation %d is not %d", shuffle.ErrStreamMismatch, request.GetGeneration(), r.generation)
}

// checkLoad returns nil if the rows of request may be loaded.
func (r streamRecord) checkLoad(request *shufflepb.Stream) error {
	switch err := r.checkGeneration(request); {
	case err != nil:
		return err
	case r.isPurging:
		return errPurging
	case r.stage != stageCopying:
		return fmt.Errorf("%w: the copy of generation %d is already complete", shuffle.ErrStreamMismatch, r.generation)
	}
	return nil
}

// checkContinuity fails if changes before request are missing.
func (r streamRecord) checkContinuity(request *shufflepb.ApplyChangesRequest) error {
	from := request.GetFrom().Decode()
	if err := r.checkGeneration(request.GetStream()); err != nil || !from.IsAfter(r.getPosition()) {
		return err
	}
	return fmt.Errorf("%w: the changes start after %s, but the watermark is %s", shuffle.ErrStreamMismatch, from, r.getPosition())
}

// isOpenWithoutCommit reports whether OpenStream has nothing to record, and no loaded blocks to return.
// Before the first generation a lower term can only begin one, which makes the BeginGeneration of this term fail or continue it.
func (r streamRecord) isOpenWithoutCommit(request *shufflepb.Stream) bool {
	return r.generation == 0 && request.GetTerm() >= r.term || request.GetTerm() == r.term && r.stage != stageCopying
}

// needsNoCopy reports whether the generation has no rows to load and none to delete, like the first one of a reverse stream.
func (r streamRecord) needsNoCopy() bool {
	return !r.isPurging && shardmap.RangeSet(r.copiedRanges).CountRanges() == 0
}

func (r streamRecord) openTerm(request *shufflepb.Stream) (streamRecord, error) {
	err := r.checkTerm(request)
	r.term = max(r.term, request.GetTerm())
	return r, err
}

func (r streamRecord) beginGeneration(request *shufflepb.BeginGenerationRequest) (streamRecord, error) {
	generation, start := request.GetStream().GetGeneration(), request.GetStart()
	startLSN := start.GetPosition().GetLsn()
	if err := r.checkTerm(request.GetStream()); err != nil || generation == r.generation && startLSN == r.startLSN {
		return r.openTerm(request.GetStream())
	} else if generation <= r.generation {
		return r, fmt.Errorf("%w: generation %d is not above %d", shuffle.ErrStreamMismatch, generation, r.generation)
	}
	return streamRecord{
		term: request.GetStream().GetTerm(), generation: generation, stage: stageCopying, isPurging: r.generation > 0,
		startLSN: startLSN, startTransactionID: request.GetStartTransactionId(), copiedRanges: string(request.GetCopiedRanges()),
		watermark: &shufflepb.Watermark{
			SystemId: start.GetSystemId(), Timeline: start.GetTimeline(), Position: &shufflepb.Position{Lsn: startLSN},
		},
	}, nil
}

// finishPurge has no effect on a later generation, which needs a pass of its own.
func (r streamRecord) finishPurge(generation int64) streamRecord {
	r.isPurging = r.isPurging && generation != r.generation
	return r
}

func (r streamRecord) finishCopy(request *shufflepb.Stream) (streamRecord, error) {
	if err := r.checkGeneration(request); err != nil {
		return r, err
	} else if r.isPurging {
		return r, errPurging
	}
	r.stage = max(r.stage, stageDraining)
	return r, nil
}
