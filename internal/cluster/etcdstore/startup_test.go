package etcdstore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
)

func TestChooseStartMode(t *testing.T) {
	t.Parallel()
	type status = etcdstore.MemberStatus
	withLog := func(index uint64) *status { return &status{LogEnd: etcdstore.LogPosition{Term: 2, Index: index}} }
	empty := func() *status { return &status{} }
	leading := func() *status { return &status{IsVoting: true, HasLeader: true, HasHadLeader: true} }
	leaderless := func() *status { return &status{IsVoting: true, HasHadLeader: true} }
	forcing := func() *status { return &status{LogEnd: withLog(9).LogEnd, CanForceNewCluster: true} }
	recorded := func(index uint64) *status { return &status{LogEnd: withLog(index).LogEnd, HasRecordedDisk: true} }
	initialize := func(member *status) *status {
		member.IsInitialized = true
		return member
	}
	for name, test := range map[string]struct {
		members       [3]*status // The second one starts.
		isDiskTrusted bool
		expected      etcdstore.StartMode
	}{
		"new cluster":                        {[3]*status{{IsVoting: true}, empty(), empty()}, false, etcdstore.StartNewCluster},
		"new cluster, first member starting": {[3]*status{empty(), empty(), empty()}, false, etcdstore.StartLater},
		"empty, one member absent":           {[3]*status{{IsVoting: true}, empty(), nil}, true, etcdstore.StartLater},
		"wiped during an election":           {[3]*status{leaderless(), empty(), leaderless()}, true, etcdstore.StartLater},
		"wiped before a full restart":        {[3]*status{withLog(9), empty(), withLog(9)}, true, etcdstore.StartLater},
		"wiped beside a quorum":              {[3]*status{leading(), empty(), nil}, false, etcdstore.StartAsLearner},
		"restarted beside a learner":         {[3]*status{leaderless(), withLog(9), {HasHadLeader: true}}, false, etcdstore.StartFromDisk},
		"restarted beside a quorum":          {[3]*status{leading(), withLog(9), leading()}, false, etcdstore.StartAsLearner},
		"restarted during an election":       {[3]*status{leaderless(), withLog(9), leaderless()}, false, etcdstore.StartLater},
		"full restart, equal logs":           {[3]*status{withLog(9), withLog(9), withLog(9)}, false, etcdstore.StartFromDisk},
		"full restart, second longest log":   {[3]*status{withLog(9), withLog(8), withLog(7)}, false, etcdstore.StartFromDisk},
		"full restart, shortest log":         {[3]*status{withLog(9), withLog(7), withLog(8)}, false, etcdstore.StartLater},
		"full restart, two short logs":       {[3]*status{withLog(7), withLog(7), withLog(9)}, false, etcdstore.StartLater},
		"two restarted, longer log":          {[3]*status{leaderless(), withLog(9), withLog(8)}, false, etcdstore.StartFromDisk},
		"two restarted, shorter log":         {[3]*status{leaderless(), withLog(8), withLog(9)}, false, etcdstore.StartLater},
		"one member absent":                  {[3]*status{leaderless(), withLog(9), nil}, false, etcdstore.StartLater},
		"one member absent, trusted disk":    {[3]*status{leaderless(), withLog(9), nil}, true, etcdstore.StartFromDisk},
		"trusted beside a quorum":            {[3]*status{leading(), withLog(9), nil}, true, etcdstore.StartAsLearner},
		"recorded beside a quorum":           {[3]*status{leading(), recorded(9), leading()}, false, etcdstore.StartFromDisk},
		"recorded, the others absent":        {[3]*status{nil, recorded(9), nil}, false, etcdstore.StartFromDisk},
		"a shorter log is recorded":          {[3]*status{recorded(7), withLog(8), withLog(9)}, false, etcdstore.StartLater},
		"a longer log is recorded":           {[3]*status{recorded(9), withLog(8), withLog(7)}, false, etcdstore.StartFromDisk},
		"a longer log is a learner's": {[3]*status{{LogEnd: withLog(9).LogEnd, IsLearner: true}, withLog(8), withLog(9)},
			false, etcdstore.StartFromDisk},
		"initialized beside an empty cluster":   {[3]*status{leading(), initialize(recorded(9)), leading()}, true, etcdstore.StartLater},
		"initialized beside an empty member":    {[3]*status{initialize(withLog(8)), initialize(withLog(9)), leaderless()}, true, etcdstore.StartLater},
		"initialized beside a restored cluster": {[3]*status{initialize(leading()), initialize(withLog(9)), leading()}, false, etcdstore.StartAsLearner},
		"another log is unreadable":             {[3]*status{{IsVoting: true}, empty(), {HasUnreadableLog: true}}, true, etcdstore.StartLater},
		"unreadable beside a quorum":            {[3]*status{leading(), {HasUnreadableLog: true}, nil}, false, etcdstore.StartAsLearner},
		"forced, two disks lost":                {[3]*status{empty(), forcing(), {HasUnreadableLog: true}}, false, etcdstore.StartAlone},
		"forced, one member absent":             {[3]*status{empty(), forcing(), nil}, true, etcdstore.StartLater},
		"forced, another has data":              {[3]*status{empty(), forcing(), withLog(8)}, false, etcdstore.StartFromDisk},
		"forced beside a quorum":                {[3]*status{leading(), forcing(), leading()}, false, etcdstore.StartAsLearner},
	} {
		for index, member := range test.members {
			if member != nil {
				member.Name = fmt.Sprint("controller", index)
			}
		}
		require.Equal(t, test.expected,
			etcdstore.ChooseStartMode(*test.members[1], []*status{test.members[0], test.members[2]}, test.isDiskTrusted), name)
	}
}
