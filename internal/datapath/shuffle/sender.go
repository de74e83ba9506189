package shuffle

import (
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// Sender identifies the streams of one source.
type Sender struct {
	Client       *Client
	Source       string
	Destinations []string
	// Term is that of the source's replica group.
	Term, Generation int64
}

// CreateStream returns the stream to the destination at peerIndex.
func (s *Sender) CreateStream(peerIndex int) *shufflepb.Stream {
	return &shufflepb.Stream{Source: s.Source, Destination: s.Destinations[peerIndex], Term: s.Term, Generation: s.Generation}
}
