# shellcheck shell=bash
# Functions for the scripts that time a temporary cluster.

# start_cluster QUORATE BASE_PORT [FLAG...] sets $quorate, enters a temporary directory, and runs `quorate up cluster` there until the script exits.
start_cluster() {
	quorate=$(realpath "$1")
	local address=127.0.0.1:$(($2 + 26))
	cluster_parent=$(mktemp -d)
	cd "$cluster_parent" || exit
	"$quorate" up cluster --base-port "$2" --listen "$address" "${@:3}" >up.log 2>&1 &
	cluster_pid=$!
	trap 'kill $cluster_pid; wait; rm -rf "$cluster_parent"' EXIT
	until grep -qs 'nodes are ready' up.log; do
		kill -0 $cluster_pid || { cat up.log >&2; exit 1; }
		sleep 0.1
	done
	QUORATE_TOKEN=$(<cluster/gateway/token)
	export QUORATE_GATEWAY=http://$address QUORATE_TOKEN
}

# count_cpu_ticks prints the CPU time of the cluster, the script and its finished commands, in hundredths of a second.
count_cpu_ticks() {
	for pid in $$ $(ps -o pid= --ppid "$cluster_pid"); do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 + $16 + $17 } END { print sum }'
}
