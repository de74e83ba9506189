package preflight

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

// saturatedCoreShare is the share of a machine's cores from which requests queue.
const saturatedCoreShare = 0.8

// countUsableCores returns the cores that the primaries of the new layout use, with equal loads, when the first of their machines is full.
// It returns 0 if no machine is known.
func (p *Plan) countUsableCores(groups []*shardmap.Group, hosts map[string]HostCapacity) float64 {
	primaryCounts := map[string]float64{}
	usableCoreCount := math.Inf(1)
	for _, group := range groups {
		if host, isKnown := hosts[group.GetAgentHost()]; isKnown {
			primaryCounts[host.MachineID]++
			usableCoreCount = min(usableCoreCount, float64(host.CoreCount*len(p.Target.Shards))/primaryCounts[host.MachineID])
		}
	}
	if len(primaryCounts) == 0 {
		return 0
	}
	return usableCoreCount
}

// CheckCPU returns a *refusal.Error if the new key raises the CPU of p.Traffic until it saturates the new primaries.
// It follows CheckCapacity and CheckTraffic.
func (p *Plan) CheckCPU() error {
	traffic := p.Traffic
	if p.UsableCoreCount == 0 || traffic.CoreCountAfter <= max(traffic.CoreCountBefore, saturatedCoreShare*p.UsableCoreCount) {
		return nil
	}
	reason := fmt.Sprintf("the routers' present traffic would need at least %.1f cores on the new primaries, which have %.0f",
		traffic.CoreCountAfter, p.UsableCoreCount)
	if len(traffic.Findings) > 0 {
		costliest := slices.MaxFunc(traffic.Findings, func(a, b shadow.Finding) int { return cmp.Compare(a.CoreCount, b.CoreCount) })
		reason += fmt.Sprintf("; `%s` needs %.1f", costliest.FormatSQL(), costliest.CoreCount)
	}
	var findings report
	findings.addProblem(reason, "give the statements the new key or a `--lookup` index, add hosts, or pass --allow-overload")
	return findings.getRefusal()
}

func (p *Plan) writeCPU(writer io.Writer) {
	if p.Traffic == nil || p.Traffic.StatementCount == 0 {
		return
	}
	fmt.Fprintf(writer, "\nThat traffic needs at least %.2f cores on the primaries now, and %.2f after the move",
		p.Traffic.CoreCountBefore, p.Traffic.CoreCountAfter)
	if p.UsableCoreCount > 0 {
		fmt.Fprintf(writer, ", of %.0f", p.UsableCoreCount)
	}
	fmt.Fprintln(writer, ".")
}
