package preflight

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

const brokenTrafficRemedy = "give it the columns of both keys or a routing hint (see `pgrekey explain`), or pass --allow-broken-traffic"

// CheckTraffic adds traffic to the plan. It returns a *refusal.Error if the move would break live traffic, unless allowsBrokenTraffic.
func (p *Plan) CheckTraffic(traffic *shadow.Report, allowsBrokenTraffic bool) error {
	var findings report
	var warnings []string
	if p.LacksPreparedTransactions {
		traffic.RefuseSpanningWrites("it can write on several shards, but a server has max_prepared_transactions = 0")
	}
	for _, finding := range traffic.Findings {
		switch {
		case finding.BreaksLiveTraffic() && !allowsBrokenTraffic:
			findings.addProblem(finding.FormatRefusal(), brokenTrafficRemedy)
		case finding.Effect.IsRefusal() || finding.Effect == shadow.EffectKeyChangeRefused:
			warnings = append(warnings, finding.FormatRefusal())
		case finding.Effect == shadow.EffectGather:
			warnings = append(warnings, finding.FormatGatherWarning())
		}
	}
	if omittedCount := len(findings.problems) - shadow.MaxListedCount; omittedCount > 0 {
		findings.problems = findings.problems[:shadow.MaxListedCount]
		findings.addProblem(fmt.Sprintf("the routers would refuse %d more statements or transactions", omittedCount),
			"list them with `pgrekey reshard plan --allow-broken-traffic --json`")
	}
	p.Traffic = traffic
	p.Warnings = append(p.Warnings, warnings[:min(len(warnings), shadow.MaxListedCount)]...)
	p.Warnings = append(p.Warnings, traffic.ListLimitations()...)
	return findings.getRefusal()
}
