#!/usr/bin/env bash
# Trigger: writes to the disk of the primary's host block (fsfreeze). Needs root and a loop device.
# Expected: a write within 6 s, as when the primary's WAL reaches no standby. Actual: the election starts after 10 s.
# WITHOUT_TRIGGER=1 cuts the same host's power instead.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/machines.bash"
create_machines
for host in host{1..3}; do mount_disk "$host"; done
start_deployment --shards 1 <<<"CREATE TABLE orders (customer_id bigint, id bigint)"
start_writers 30
sleep 1
primary_host=$(get_primary_host)
if [[ ${WITHOUT_TRIGGER:-} ]]; then power_off "$primary_host"; else freeze_disk "$primary_host"; fi
fault_time=$EPOCHREALTIME
wait_until 15 measure_outage "$fault_time" "$fault_time" >/dev/null || report_fault "a write within 6 s of the disk's stall" "none within 15 s"
outage_milliseconds=$(measure_outage "$fault_time" "$fault_time")
((outage_milliseconds <= 6000)) || report_fault "a write within 6000 ms of the disk's stall" "$outage_milliseconds ms"
echo "a write after $outage_milliseconds ms"
