# Functions for a new shard that does not answer. Source it after lib.sh.

# shellcheck disable=SC2034 # The variables are shared with lib.sh and the scripts.
suspend_new_shard() { # INDEX; suspends every process of its only replica, and sets $absent_shard to its name
    local postmaster_pid pid
    read -r absent_shard postmaster_pid < <(get_cluster_status "[.shards[] | select(.layout == \"target\")][$1] | \"\(.name) \(.replicas[0].pid)\"")
    ((postmaster_pid > 1)) || fail_setup "invalid postmaster_pid $postmaster_pid"
    suspend_process "$postmaster_pid"
    for pid in $(pgrep -P "$postmaster_pid"); do suspend_process "$pid" || true; done
}
