package target

import (
	"context"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

const (
	// fetchTimeout bounds how long an unreachable source delays the changes of the others.
	fetchTimeout = 2 * time.Second
	// The size of a row is unknown until it is fetched. So the first request to a source has one row, and each
	// further one up to twice as many, as long as replies stay below maxFetchBytes.
	maxFetchRowCount = 1024
	maxFetchBytes    = 4 << 20
)

// completeRows fills the absent values of changes from their sources. Those of a row that no longer exists there stay absent.
func (a *Applier) completeRows(ctx context.Context, changes []*change.NetChange) error {
	incompleteBySource := map[string][]*change.NetChange{}
	for _, net := range changes {
		if !isComplete(net.Values) {
			incompleteBySource[net.Source] = append(incompleteBySource[net.Source], net)
		}
	}
	for source, incomplete := range incompleteBySource {
		for rowCount := 1; len(incomplete) > 0; {
			part := incomplete[:min(rowCount, len(incomplete))]
			byteCount, err := a.fetchRows(ctx, source, part)
			if err != nil {
				return fmt.Errorf("fetch %d rows from shard %s: %w", len(part), source, err)
			}
			incomplete, rowCount = incomplete[len(part):], max(1, min(2*rowCount, maxFetchRowCount, len(part)*maxFetchBytes/max(byteCount, 1)))
		}
	}
	return nil
}

// fetchRows completes changes with one request to source, and returns the size of the reply.
func (a *Applier) fetchRows(ctx context.Context, source string, changes []*change.NetChange) (byteCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request := &shufflepb.FetchRowsRequest{Source: source}
	for _, net := range changes {
		request.Changes = append(request.Changes, net.Encode())
	}
	response, err := shuffle.Call(ctx, a.Shuffle, source, shufflepb.ShuffleClient.FetchRows, request)
	if err != nil {
		return 0, err
	}
	if len(response.GetChanges()) != len(changes) {
		return 0, fmt.Errorf("the reply has %d rows", len(response.GetChanges()))
	}
	for index, encoded := range response.GetChanges() {
		if len(encoded) == 0 {
			continue
		}
		current, err := a.Schema.Decode(encoded)
		if err != nil {
			return 0, err
		}
		change.FillAbsentValues(changes[index].Values, current.Values)
		byteCount += len(encoded)
	}
	return byteCount, nil
}
