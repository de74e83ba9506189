#!/usr/bin/env bash
# Trigger: after the last cut, one router loses its connections to the controllers (a TCP proxy stops). The operator retires the old layout.
#   Two clients on different routers then ask for one advisory lock.
# Promise: guarantees.md 3 (a request on a stale map is refused or redirected); sql.md "Advisory locks".
# Expected: the second client gets f or an error. Actual: both hold the lock, one of them on the retired shard.
# WITHOUT_TRIGGER=1 keeps the proxy. Needs python3.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE counters (customer_id bigint, tenant_id bigint, total int)"
run_sql "INSERT INTO counters VALUES (1, 1, 0)"
python3 - "$PGREKEY_DATA_DIR" <<'PYTHON' &
import asyncio, re, sys

async def copy_stream(reader, writer):
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()

async def start_proxy(listen_address, address):
    async def serve_client(reader, writer):
        upstream_reader, upstream_writer = await asyncio.open_connection(address, 7401)
        await asyncio.gather(copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer), return_exceptions=True)
    await asyncio.start_server(serve_client, listen_address, 7401)

async def run_proxies(directory):
    configuration = open(f"{directory}/cluster.yaml").read()
    for address in re.findall(r"name: controller\d+\s+address: (\S+)", configuration):
        listen_address = "127.251." + address.split(".", 2)[2]
        await start_proxy(listen_address, address)
        configuration = re.sub(rf"(name: controller\d+\s+address: ){re.escape(address)}\b", rf"\g<1>{listen_address}", configuration)
    open(f"{directory}/proxied.yaml", "w").write(configuration.split("monitoring_addresses:")[0])
    await asyncio.Event().wait()

asyncio.run(run_proxies(sys.argv[1]))
PYTHON
proxy_pid=$!
wait_until 10 test -s "$PGREKEY_DATA_DIR/proxied.yaml" || fail_setup "the proxy did not start"
port=$(find_free_port)
"$PGREKEY" router --config "$PGREKEY_DATA_DIR/proxied.yaml" --name extra --listen "127.0.0.1:$port" --drain-timeout 1s &>"$work_directory/router.log" &
extra_dsn=$(sed -E "s/:[0-9]+\//:$port\//" <<<"$dsn")
dsn=$extra_dsn wait_until 15 is_sql_true "SELECT true" || fail_setup "the second router: $(tail -n 1 "$work_directory/router.log")"
run_move
sleep 1
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || kill "$proxy_pid"
run_pgrekey reshard retire --yes
sleep 1
open_client first "$dsn"; open_client second "$extra_dsn"
query_client first "SELECT pg_advisory_lock(7)"
query_client second "SET statement_timeout = '2s'" # The router holds the call until it has a newer map.
send_query second "SELECT pg_try_advisory_lock(7)"; read_result second
[[ $result != t ]] || report_fault "f or an error for a lock that another client holds" t
echo "as expected"
