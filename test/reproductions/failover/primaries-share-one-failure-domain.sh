#!/usr/bin/env bash
# Trigger: 3 shards of 3 replicas on 9 hosts in 3 failure domains, so there are more hosts than primaries.
# Expected: after `cluster init` and `switchover --spread`, the primaries are in more than one domain.
# Actual: all are in one domain, whose loss fails over every shard at once, and `switchover --spread` changes nothing.
# WITHOUT_TRIGGER=1 has one host in each domain.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
. "$(dirname "$0")/../support/common.bash"
host_count=9
has_trigger || host_count=3
write_configuration
for ((index = 0; index < host_count; index++)); do sed -i "s/{name: host$index, /&domain: zone$((index % 3)), /" "$PGREKEY_CONFIG"; done
start_deployment --shards 3 <<<"CREATE TABLE orders (customer_id bigint)"
list_primary_domains() { get_cluster_status '[.shards[].replicas[] | select(.role == "primary") | "zone\(.host[4:] | tonumber % 3)"] | unique | join(" ")'; }
initial_domains=$(list_primary_domains)
run_pgrekey cluster switchover --spread
spread_domains=$(list_primary_domains)
[[ $initial_domains == *' '* && $spread_domains == *' '* ]] ||
    report_fault "3 primaries in several failure domains" "$initial_domains after init, and $spread_domains after switchover --spread"
