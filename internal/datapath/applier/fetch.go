package applier

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

const (
	maxFetchRowCount = 1024
	// fetchBudgetBytes is divided among the sources, up to maxFetchBytes for each.
	fetchBudgetBytes, maxFetchBytes = 32 << 20, 4 << 20
	// slowFetchDuration is the wait from which the status names the source. A fetch has no timeout, since it delays only that source.
	slowFetchDuration = 5 * time.Second
)

// rowFetcher reads the rows that the copy has missed from their sources. Its callers hold no transaction and no shared mutex.
type rowFetcher struct {
	Options
	// rowCounts has the size of the next request, by table index. The size of a row is unknown until it
	// is fetched, so the first request has one row, and each further one up to twice as many.
	rowCounts []atomic.Int64
	// startTimes has the time.Time of each running request, by source.
	startTimes sync.Map
}

func newRowFetcher(options Options) *rowFetcher {
	return &rowFetcher{Options: options, rowCounts: make([]atomic.Int64, len(options.Schema.Tables))}
}

// completeDelivery calls commit with the rows of each reply, so a failure discards at most one. remainder is from getRemainder.
func (f *rowFetcher) completeDelivery(ctx context.Context, remainder *delivery, commit func(*delivery) error) error {
	missing := remainder.missing
	slices.SortStableFunc(missing, func(left, right *change.NetChange) int { return left.TableIndex - right.TableIndex })
	for len(missing) > 0 {
		part := missing[:f.countNextRows(missing)]
		fetched, err := f.fetchRows(ctx, remainder.source, part)
		if err != nil {
			return fmt.Errorf("fetch %d rows from shard %s: %w", len(part), remainder.source, err)
		}
		missing = missing[len(fetched):]
		if len(missing) == 0 {
			fetched = append(fetched, remainder.changes...)
		}
		if err := commit(&delivery{source: remainder.source, changes: fetched, isPartial: len(missing) > 0}); err != nil {
			return err
		}
	}
	return nil
}

// countNextRows returns the length of the prefix of missing that one request fetches. Its rows are of one table.
func (f *rowFetcher) countNextRows(missing []*change.NetChange) int {
	tableIndex, rowCount := missing[0].TableIndex, 1
	for limit := min(len(missing), int(f.rowCounts[tableIndex].Load())); rowCount < limit && missing[rowCount].TableIndex == tableIndex; {
		rowCount++
	}
	return rowCount
}

// fetchRows returns, for each of a non-empty prefix of changes, a complete insert that replaces its row,
// or a delete if source no longer has the row.
func (f *rowFetcher) fetchRows(ctx context.Context, source string, changes []*change.NetChange) ([]*change.NetChange, error) {
	f.startTimes.Store(source, time.Now())
	defer f.startTimes.Delete(source)
	request := &shufflepb.FetchRowsRequest{Source: source}
	for _, net := range changes {
		request.Changes = append(request.Changes, net.Encode())
	}
	response, err := shuffle.CallAgent(ctx, f.Shuffle, source, shufflepb.ShuffleClient.FetchRows, request)
	if err != nil {
		return nil, err
	}
	rowCount := len(response.GetChanges())
	if rowCount == 0 || rowCount > len(changes) {
		return nil, fmt.Errorf("the reply has %d rows", rowCount)
	}
	fetched, byteCount := make([]*change.NetChange, rowCount), 0
	for index, encoded := range response.GetChanges() {
		if fetched[index], err = completeChange(f.Schema, *changes[index], encoded); err != nil {
			return nil, err
		}
		byteCount += len(encoded)
	}
	f.adaptRowCount(changes[0].TableIndex, rowCount, byteCount)
	return fetched, nil
}

func completeChange(schema *change.Schema, net change.NetChange, encodedRow []byte) (*change.NetChange, error) {
	if len(encodedRow) == 0 {
		net.Kind = change.KindDelete
		return &net, nil
	}
	current, err := schema.Decode(encodedRow)
	if err != nil {
		return nil, err
	}
	net.Kind, net.IsReplacement, net.Values = change.KindInsert, true, slices.Clone(net.Values)
	change.FillAbsentValues(net.Values, current.Values)
	return &net, nil
}

// adaptRowCount follows a reply with rowCount rows of byteCount bytes.
func (f *rowFetcher) adaptRowCount(tableIndex, rowCount, byteCount int) {
	maxBytes := min(fetchBudgetBytes/len(f.Schema.PeerLayout.Shards), maxFetchBytes)
	grownCount := max(2*rowCount, int(f.rowCounts[tableIndex].Load()))
	f.rowCounts[tableIndex].Store(int64(min(grownCount, maxFetchRowCount, rowCount*maxBytes/max(byteCount, 1))))
}

// checkProgress returns an error if a request has lasted for slowFetchDuration.
func (f *rowFetcher) checkProgress() error {
	for source, startTime := range f.startTimes.Range {
		if time.Since(startTime.(time.Time)) > slowFetchDuration {
			return fmt.Errorf("shard %s has not returned the rows that its copy has missed for over %s", source, slowFetchDuration)
		}
	}
	return nil
}
