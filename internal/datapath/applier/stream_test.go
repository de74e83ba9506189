package applier

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

const testSource = "source"

func TestStreamTable_Scenarios(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("testdata/streams.txt")
	require.NoError(t, err)
	for scenario := range strings.SplitSeq(string(script), "\n\n") {
		table := newStreamTable(map[string]*stream{testSource: {}})
		for line := range strings.Lines(scenario) {
			if request, expected, _ := strings.Cut(strings.TrimSpace(line), " => "); !strings.HasPrefix(line, "#") {
				err := runScriptedRequest(t, table, strings.Fields(request))
				require.Equal(t, expected, formatResult(table, err), "%q in\n%s", request, scenario)
			}
		}
	}
}

func runScriptedRequest(t *testing.T, table *streamTable, fields []string) (err error) {
	var numbers [4]uint64
	for index, field := range fields[1:] {
		numbers[index], err = strconv.ParseUint(field, 10, 32)
		require.NoError(t, err)
	}
	request := &shufflepb.Stream{Source: testSource, Term: int64(numbers[0]), Generation: int64(numbers[1])}
	start, end := &shufflepb.Position{Lsn: numbers[2]}, &shufflepb.Watermark{Position: &shufflepb.Position{Lsn: numbers[3]}}
	record := table.streams[testSource].streamRecord
	switch fields[0] {
	case "open":
		record, err = record.openTerm(request)
	case "begin":
		record, err = record.beginGeneration(&shufflepb.BeginGenerationRequest{Stream: request, Start: &shufflepb.Watermark{Position: start}})
	case "load":
		err = record.checkLoad(request)
	case "finish":
		record, err = record.finishCopy(request)
	case "purged":
		record = record.finishPurge(int64(numbers[0]))
	case "idle":
		err = table.advanceIdleStream(&shufflepb.ApplyChangesRequest{Stream: request, From: start, To: end})
		if watermark := table.listIdleWatermarks()[testSource]; watermark != nil {
			record.watermark = watermark
		}
	default:
		t.Fatalf("unknown request %q", fields[0])
	}
	if err == nil {
		table.setRecord(testSource, record)
	}
	return err
}

func formatResult(table *streamTable, err error) string {
	switch {
	case errors.Is(err, shuffle.ErrStreamMismatch):
		return "mismatch"
	case errors.Is(err, errPurging):
		return "wait"
	case err != nil:
		return err.Error()
	}
	state := table.describeStream(testSource)
	stage := strings.ToLower(strings.TrimPrefix(state.GetStage().String(), "STAGE_"))
	result := fmt.Sprint(table.streams[testSource].term, state.GetGeneration(), " "+stage+" ", state.GetWatermark().GetPosition().GetLsn())
	if state.GetIsPurging() {
		result += " purging"
	}
	return result
}
