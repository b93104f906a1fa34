#!/usr/bin/env bash
#SBATCH --job-name=weightcast
#SBATCH --nodes=4
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#
# usage: sbatch [--nodes=N] weightcast.sbatch LEARNER_COMMAND [ARGUMENT...]
#
# Starts origins on the first three nodes, an agent and WORKER_COUNT workers on every node, and a
# gateway on the first. It then runs the learner with the WEIGHTCAST_* variables set, and stops the
# cluster when the learner exits. `weightcast` must be on PATH on every node.
set -euo pipefail
: "${1:?usage: sbatch weightcast.sbatch LEARNER_COMMAND [ARGUMENT...]}"
run_directory=${RUN_DIRECTORY:-$PWD/weightcast-$SLURM_JOB_ID} # On a shared file system.
origin_directory=${ORIGIN_DIRECTORY:-$run_directory}          # Better: a node-local disk.
agent_directory=/dev/shm/weightcast-job-$SLURM_JOB_ID
read -ra worker_arguments <<<"${WORKER_ARGUMENTS:---engine standin}"
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
origin_nodes=("${nodes[@]:0:3}")

origins=$(printf '%s:7000,' "${origin_nodes[@]}")
export WEIGHTCAST_ORIGINS=${origins%,} WEIGHTCAST_GATEWAY_URL=http://${nodes[0]}:7200
for name in FLEET_TOKEN PUBLISH_TOKEN API_KEY; do
    export "WEIGHTCAST_$name=$(openssl rand -hex 16)"
done
mkdir -p "$run_directory"
if [[ ! -v ORIGIN_DIRECTORY ]] && ! flock --nonblock "$run_directory/flock.test" true; then
    origin_directory=/var/tmp/weightcast-$SLURM_JOB_ID
    echo "$run_directory does not support flock, so the origins store in $origin_directory" >&2
fi
rm -f "$run_directory"/{flock.test,cluster.env} # An existing file would keep its mode.
# For `source cluster.env; weightcast status`, and for an audit after the job.
(umask 077 && export -p | grep '^declare -x WEIGHTCAST_' >"$run_directory/cluster.env")

# usage: run_server AGENT_DIRECTORY ROLE PORT [ARGUMENT...]
# Slurm does not restart a task, so this restarts the server until the task gets SIGTERM.
run_server() {
    local agent_directory=$1 role=$2 port=$3 is_stopping='' directory
    shift 3
    trap 'is_stopping=1' TERM
    if [[ $role == agent ]]; then
        # After `scancel` or the time limit, Slurm starts no further step, and SIGKILL follows
        # SIGTERM at once. So remove the slots on SIGTERM, and any that an earlier job left.
        trap 'is_stopping=1; rm -rf "$agent_directory"' TERM
        trap 'rm -rf "$agent_directory"' EXIT
        for directory in "${agent_directory%-*}"-*; do
            [[ -O $directory ]] && flock --nonblock "$directory/process.lock" rm -rf "$directory"
        done
    fi
    until [[ $is_stopping ]]; do
        weightcast "$role" "$@" --listen "0.0.0.0:$port" --advertise "$SLURMD_NODENAME:$port" &
        wait || wait # A trap interrupts the first.
        [[ $is_stopping ]] || sleep 1
    done
}

# usage: start_servers NODE_LIST ROLE PORT [ARGUMENT...]
start_servers() {
    local node_list=$1 role=$2 port=$3
    srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --job-name="$role" \
        --nodelist="$node_list" --nodes="$(scontrol show hostnames "$node_list" | wc -l)" \
        --ntasks-per-node=1 --output="$run_directory/%N-$role-$port.log" \
        bash -c "$(declare -f run_server)"'; run_server "$@"' - "$agent_directory" "${@:2}" &
}

stop_servers() {
    scancel --signal=TERM "$SLURM_JOB_ID" || true # Refused if the job is already ending.
    wait
}
trap stop_servers EXIT

for node in "${origin_nodes[@]}"; do
    start_servers "$node" origin 7000 --data-directory "$origin_directory/origin-$node"
done
weightcast init

publish_token=$WEIGHTCAST_PUBLISH_TOKEN
unset WEIGHTCAST_PUBLISH_TOKEN # Rollout processes do not receive it.
start_servers "$SLURM_JOB_NODELIST" agent 7001 --data-directory "$agent_directory"
for ((index = 0; index < ${WORKER_COUNT:-1}; index++)); do
    start_servers "$SLURM_JOB_NODELIST" worker $((7100 + index)) \
        --agent-directory "$agent_directory" "${worker_arguments[@]}"
done
start_servers "${nodes[0]}" gateway 7200

WEIGHTCAST_PUBLISH_TOKEN=$publish_token "$@"
