package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/pgsoftware"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// hostSoftware has the software of each host whose agent answers.
type hostSoftware map[string]pgsoftware.Software

func (o *Operator) fetchSoftware(ctx context.Context, state *shardmap.State) hostSoftware {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return fanout.CollectResults(slices.Collect(maps.Keys(state.Hosts)), func(host string) (pgsoftware.Software, error) {
		connection, err := o.Dialer.GetConnection(state.Hosts[host].FormatAgentAddress())
		if err != nil {
			return pgsoftware.Software{}, err
		}
		return clusterstatus.FetchSoftware(ctx, connection)
	})
}

// selectCompatibleHosts returns those of candidateHosts that can run a replica of group. exclusions has the reason for each other one.
func (h hostSoftware) selectCompatibleHosts(group *shardmap.Group, candidateHosts []string) (compatibleHosts []string, exclusions error) {
	replicas := append([]shardmap.Replica{group.GetPrimary()}, group.Replicas...)
	index := slices.IndexFunc(replicas, func(replica shardmap.Replica) bool { return h[replica.Host].MajorVersion != 0 })
	if index < 0 {
		return nil, errors.New("none of its agents answers, so its version of PostgreSQL is unknown; start them")
	}
	required := h[replicas[index].Host]
	for _, host := range candidateHosts {
		switch software, missingLibraries := h[host], h[host].ListMissingLibraries(required.Libraries); {
		case software.MajorVersion == 0:
			exclusions = errors.Join(exclusions, fmt.Errorf("the agent of host %s does not answer", host))
		case software.MajorVersion != required.MajorVersion:
			exclusions = errors.Join(exclusions, fmt.Errorf("it runs PostgreSQL %d, but host %s has version %d; "+
				"set postgres.bin_directory there to version %[1]d, because only a move changes the major version",
				required.MajorVersion, host, software.MajorVersion))
		case len(missingLibraries) > 0:
			exclusions = errors.Join(exclusions, fmt.Errorf("it preloads %s, but host %s does not; correct postgres.settings there",
				strings.Join(missingLibraries, ", "), host))
		default:
			compatibleHosts = append(compatibleHosts, host)
		}
	}
	return compatibleHosts, exclusions
}
