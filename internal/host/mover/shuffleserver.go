package mover

import (
	"context"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// shuffleServer passes each request to the applier or reader of the shard that it names.
type shuffleServer struct {
	shufflepb.UnimplementedShuffleServer
	mover *Mover
}

func callApplier[Request, Response any](ctx context.Context, m *Mover, stream *shufflepb.Stream,
	method func(*applier.Applier, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	workers := m.findWorkers(stream.GetDestination())
	if workers == nil || workers.applier.Load() == nil {
		return nil, shuffle.EncodeError(fmt.Errorf("host %s has no applier of the shard", m.Host))
	}
	response, err := method(workers.applier.Load(), ctx, request)
	return response, shuffle.EncodeError(err)
}

func (m *Mover) findReader(shard string) (*shardWorkers, *reader.Reader, error) {
	workers := m.findWorkers(shard)
	if workers == nil || workers.reader.Load() == nil {
		return nil, nil, fmt.Errorf("host %s has no reader of the shard", m.Host)
	}
	return workers, workers.reader.Load(), nil
}

func (s *shuffleServer) OpenStream(ctx context.Context, request *shufflepb.Stream) (*shufflepb.StreamState, error) {
	s.mover.waitForApplier(ctx, request.GetDestination())
	return callApplier(ctx, s.mover, request, (*applier.Applier).OpenStream, request)
}

func (s *shuffleServer) BeginGeneration(ctx context.Context, request *shufflepb.BeginGenerationRequest) (*shufflepb.StreamState, error) {
	return callApplier(ctx, s.mover, request.GetStream(), (*applier.Applier).BeginGeneration, request)
}

func (s *shuffleServer) LoadRows(ctx context.Context, request *shufflepb.LoadRowsRequest) (*shufflepb.LoadRowsResponse, error) {
	return callApplier(ctx, s.mover, request.GetStream(), (*applier.Applier).LoadRows, request)
}

func (s *shuffleServer) FinishCopy(ctx context.Context, request *shufflepb.Stream) (*shufflepb.StreamState, error) {
	return callApplier(ctx, s.mover, request, (*applier.Applier).FinishCopy, request)
}

func (s *shuffleServer) ApplyChanges(ctx context.Context, request *shufflepb.ApplyChangesRequest) (*shufflepb.StreamState, error) {
	state, err := callApplier(ctx, s.mover, request.GetStream(), (*applier.Applier).ApplyChanges, request)
	if err == nil {
		s.mover.pacer.inboxStoredBytes.Add(shuffle.CountInboxBytes(request, state))
	}
	return state, err
}

func (s *shuffleServer) AddLookupEntries(ctx context.Context, request *shufflepb.LookupEntries,
) (*shufflepb.AddLookupEntriesResponse, error) {
	return callApplier(ctx, s.mover, &shufflepb.Stream{Destination: request.GetShard()}, (*applier.Applier).AddLookupEntries, request)
}

func (s *shuffleServer) FetchRows(ctx context.Context, request *shufflepb.FetchRowsRequest) (*shufflepb.FetchRowsResponse, error) {
	response := &shufflepb.FetchRowsResponse{}
	_, reader, err := s.mover.findReader(request.GetSource())
	if err == nil {
		response.Changes, err = reader.FetchRows(ctx, request.GetChanges())
	}
	return response, shuffle.EncodeError(err)
}
