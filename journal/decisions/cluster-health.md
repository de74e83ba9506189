# The cluster's health in the console and the status

## Problem

The console showed only a move. A failover or a shard that was down left no trace, attached shards had no state at all, and a stalled request kept old data in full color.

## Options

- **Collect on demand, as `cluster status` does.** Each agent's report repeats the whole topology, and says nothing about attached servers. A dead agent looks like a dead primary.
  Nobody would record a failover while no console is open.
- **Reuse the probes of the failover.** They skip shards with one replica and attached shards, which have a second prober.
- **One more probe of each server every second, on the leader (chosen).** It stores the result in etcd outside the watched keys, so any controller serves it, and a new leader
  compares with it and still records a failover that happened in between. It costs one connection for each server.

A result that is older than 15 s is reported as unknown, and the map overrides it for an election or a new timeline. The page marks itself by the age of its data, 7 s, instead of by a failed request.
`reshard status` is polled every 10 ms by waiting commands, so it reads the stored result only when an agent's report shows a fault.

In a move from 64 to 256 shards with one replica each, on a machine with a load of up to 290, the probes recorded no false outage in 6 minutes. The console's data was 229 kB and took 86 ms.

## The ETA at a low rate

At `--max-rate 30kB/s` the status named the shards as the limit, and the ETA jumped between seconds and hours. One step of the rate limiter was 128 KiB, or 4.4 s, and was metered only at its end,
so most windows were empty. A step now lasts at most 50 ms. In 16 samples over 25 s with 3 hosts, the rate stayed between 89 and 96 kB/s, and the ETA between 140 and 164 s.
Above 2.6 MB/s the steps are unchanged.

A report that a cutover behind an open transaction showed diverging streams did not reproduce, with one row or 400; only the advice was generic.
