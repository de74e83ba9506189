# Functions for an upgrade from release 0.1.0, whose binary is $PGREKEY_RELEASED. Source it after lib.sh.
# shellcheck disable=SC2034,SC2154 # The variables are shared with lib.sh and the scripts.
[[ -x ${PGREKEY_RELEASED:-} ]] || fail_setup "PGREKEY_RELEASED must name the binary of release 0.1.0"
new_binary=$PGREKEY
use_first_release() { PGREKEY=$PGREKEY_RELEASED; }
try_upgrade() { PGREKEY=$new_binary; run_pgrekey cluster down; try_pgrekey cluster up; } # follows CHANGELOG.md
upgrade_cluster() { try_upgrade || fail_setup "cluster up after the upgrade: $result"; }
