#!/usr/bin/env bash
# Starts one machine's share of a cluster in the background, for runs on separate machines.
#
# usage: start_machine.sh ROLE NAME DATA_DIRECTORY LOG_DIRECTORY [ARGUMENT...]
#   origin    an origin at NAME:7000
#   host      an agent at NAME:7001, and WORKER_COUNT (default 1) workers from NAME:7100
#   gateway   GATEWAY_COUNT (default 1) gateways from NAME:7200
# NAME is the name by which the other machines reach this one. ARGUMENTs go to the origin, the
# workers or the gateways, and AGENT_ARGUMENTS to the agent. The WEIGHTCAST_* variables must be set,
# including either the three of TLS or WEIGHTCAST_ALLOW_PLAINTEXT=1.
set -euo pipefail
role=$1 name=$2 data_directory=$3 log_directory=$4
shift 4
if [ -z "${WEIGHTCAST_TLS_CERTIFICATE_FILE:-}" ] && [ "${WEIGHTCAST_ALLOW_PLAINTEXT:-}" != 1 ]; then
    echo "set the variables that \`weightcast certificates\` prints, or WEIGHTCAST_ALLOW_PLAINTEXT=1" >&2
    exit 2
fi

start_server() {
    local command=$1 port=$2
    shift 2
    python3 -m weightcast "$command" --listen "0.0.0.0:$port" --advertise "$name:$port" "$@" \
        >>"$log_directory/$command-$port.log" 2>&1 &
    echo $! >"$log_directory/$command-$port.pid"
}

case $role in
origin)
    start_server origin 7000 --data-directory "$data_directory" "$@"
    ;;
host)
    read -ra agent_arguments <<<"${AGENT_ARGUMENTS:-}"
    start_server agent 7001 --data-directory "$data_directory" "${agent_arguments[@]}"
    for ((index = 0; index < ${WORKER_COUNT:-1}; index++)); do
        start_server worker $((7100 + index)) --agent-directory "$data_directory" "$@"
    done
    ;;
gateway)
    for ((index = 0; index < ${GATEWAY_COUNT:-1}; index++)); do
        start_server gateway $((7200 + index)) "$@"
    done
    ;;
*)
    echo "ROLE must be origin, host or gateway, not $role" >&2
    exit 2
    ;;
esac
