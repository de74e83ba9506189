package shuffle

import "github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"

// CountInboxBytes returns the size of the changes of request, or 0 if reply shows that they bypass the inbox.
func CountInboxBytes(request *shufflepb.ApplyChangesRequest, reply *shufflepb.StreamState) (byteCount int64) {
	if reply.GetStage() == shufflepb.StreamState_STAGE_STREAMING {
		return 0
	}
	for _, encoded := range request.GetChanges() {
		byteCount += int64(len(encoded))
	}
	return byteCount
}
