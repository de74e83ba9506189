# Monitoring, the console and the audit log

## Problem

Every listener required the cluster's one certificate, which grants every command and etcd. Prometheus, a load balancer and a browser need to read, and should not hold it.
`status` printed one row for each stream (320 at 64 to 256), and did not say why a backfill was slow.

## Access

| Option | Verdict |
|---|---|
| `/metrics` on the mutual-TLS listeners | Gives the monitoring system the administrator's key. The router's admin port is random by default, and the agent's speaks gRPC. Not built. |
| A second, read-only certificate | The authority's key is discarded, so existing clusters could not issue one, and many load balancers cannot present one in a health check. Not built. |
| A plain listener, off unless configured, without users' text | Chosen. |

The console runs in the operator's own process, on loopback. Its token is in the path: a cookie would be sent to every other port of 127.0.0.1.

## The router's histogram

One request costs two reads of the clock and one observation. `go test -bench . -cpu 1,8 ./internal/latency`, two runs each, on reserved cores of a shared machine:

| Histogram | CPU per request, 1 core | 8 cores, saturated |
|---|---|---|
| The Prometheus client's, shared (the same loop with `Observe`) | 115 to 119 ns | 1,560 ns |
| 64 stripes by session, summed by the scrape | 99 to 100 ns | 96 ns |

A real router does not saturate the counter, so the second column is an upper bound of the gain. The stripes also give the controllers raw buckets, which they add over all routers before taking the p99.

## Where the console's data lives

- The map is parsed by every router at each cut, so plans, cuts, verifications and actions are under another etcd prefix. They are written in the background, except an action's first record.
- A p99 sample every 2 s would be etcd's largest write load. Each controller samples by itself and keeps 600 points in memory, so the history survives a change of leader but not a restart of all three.
- The heat map is read from `pgrekey.copy_progress`, which has one row for each source and table. Counting in the appliers would have added 16,384 numbers to each progress report.
- The backfill's limit comes from the share of time that the host's limiter makes a reader wait, and from the achieved rate. So it does not depend on the feedback's internals.
  Under about 50 kB/s per host one step outlasts half of the window, and the limit can be misreported as the shards.

## The audit log

An entry is durable before its command runs. The client repeats a command that got status 503 every 100 ms for 20 s, so one outage could have written 200 entries; retries now share one.

## Checked on 64 to 256 shards

One replica each, 656 MB, on a shared machine with a load average up to 170: the console's data was 197 kB and took 29 ms. The leader's scrape had 2,298 samples and took 20 ms.
Prometheus 2.42 scraped all eight processes, and every query of the dashboard returned data. The dashboard has not been opened in Grafana.

- During that copy the overloaded agents often missed the 1 s timeout of a progress report. The first advice for that was to restart them, which would have been wrong.
- Gaps between the cells of the range map looked like noise at 5 pixels per cell, and a red heat map looked like an alarm. Both were changed after the first screenshots.
