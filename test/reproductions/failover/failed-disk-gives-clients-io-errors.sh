#!/usr/bin/env bash
# Trigger: the file system of the primary's host fails, and answers each read with EIO. Needs root and a loop device.
# Expected: a read waits for the failover. Actual: 58030, from the check of the postmaster that follows each statement.
# WITHOUT_TRIGGER=1 cuts the same host's power instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/machines.bash"
create_machines
for host in host{1..3}; do mount_disk "$host"; done
start_deployment --shards 1 <<<"CREATE TABLE orders (customer_id bigint, id bigint)"
open_client reader "$dsn"
query="SELECT count(*) FROM orders WHERE customer_id = 1"
query_client reader "INSERT INTO orders VALUES (1, 1)"
query_client reader "$query"
primary_host=$(get_primary_host)
if [[ ${WITHOUT_TRIGGER:-} ]]; then power_off "$primary_host"; else # EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH
    "$python" -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$work_directory/nodes/$primary_host"
fi
send_query reader "$query"; read_result reader
assert_equal "row count" 1 "$result"
