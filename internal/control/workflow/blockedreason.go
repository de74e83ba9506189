package workflow

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
)

// sqlStatePattern finds the code of a server's error in text that has passed through an agent.
var sqlStatePattern = regexp.MustCompile(`\(SQLSTATE ((\w\w)\w{3})\)`)

const (
	// A stream keeps every version of a row, and only a new copy gets past one.
	rowRemedy    = "through a router; if the error stays, run `pgrekey reshard resync`"
	serverRemedy = "check the shard's servers and agent with `pgrekey cluster status`, and their logs; the step is repeated"
)

// remedies is by SQLSTATE or by its class.
var remedies = map[string]string{
	"22":    "correct or delete the row " + rowRemedy,
	"23":    "correct the rows through a router",
	"28":    "restore the password and the pg_hba.conf entry of pgrekey's role on that shard",
	"42":    "undo the DDL that ran directly on the shard",
	"42501": "grant the privilege on that shard",
	"42601": "correct or delete the row " + rowRemedy,
	"42P10": "set publish = 'insert' for the publication on every shard of both layouts",
	"53":    "free memory on the shard's host, or raise the setting that the server's log names",
	"53100": "free disk space on the shard's host",
	"53300": "close connections to the shard, or raise its max_connections",
	"54":    "shorten or delete the row " + rowRemedy,
	"55P03": "end the transaction that holds the lock, which pg_locks shows on that shard",
}

// describeBlocker combines stepReason, which is the leader's last error or empty, with the most specific error of an agent of shards.
// The failure of one worker makes the leader and other workers wait, so an error of a server precedes all others.
func (p clusterProgress) describeBlocker(shards []string, stepReason string) string {
	var absence, serverError, otherError string
	for _, shard := range shards {
		if p.hosts[shard].GetEpoch() == 0 {
			absence = cmp.Or(absence, fmt.Sprintf("the agent of shard %s does not answer", shard))
		}
		for _, message := range p.shards[shard].GetErrors() {
			switch reason := fmt.Sprintf("shard %s: %s", shard, message); {
			case sqlStatePattern.MatchString(message) && (serverError == "" || len(reason) < len(serverError)): // A caller adds a prefix.
				serverError = reason
			case otherError == "":
				otherError = reason
			}
		}
	}
	cause := cmp.Or(absence, serverError, otherError)
	if stepReason == "" || cause == "" || strings.Contains(stepReason, cause) {
		return cmp.Or(stepReason, cause)
	}
	return stepReason + "; " + cause
}

// appendRemedy adds the remedy for the last error of a server in reason. pgrekey's own errors have theirs.
func appendRemedy(reason string) string {
	matches := sqlStatePattern.FindAllStringSubmatch(reason, -1)
	if len(matches) == 0 {
		return reason
	}
	last := matches[len(matches)-1]
	return reason + "; " + cmp.Or(remedies[last[1]], remedies[last[2]], serverRemedy)
}
