#!/usr/bin/env bash
#SBATCH --job-name=weightcast
#SBATCH --nodes=4
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#
# usage: sbatch [--nodes=N] weightcast.sbatch LEARNER_COMMAND [ARGUMENT...]
#
# Starts origins on the first five nodes (three in a smaller job), an agent and WORKER_COUNT workers
# on every node, and a gateway on the first, all with TLS. It then runs the learner with the
# WEIGHTCAST_* variables set, and stops the cluster when the learner exits. `weightcast` must be on
# PATH on every node.
# Each start of the job, on any nodes, creates a new cluster that continues the archive.
set -euo pipefail
: "${1:?usage: sbatch weightcast.sbatch LEARNER_COMMAND [ARGUMENT...]}"
trap : USR1 USR2
# On a shared file system.
run_directory=$(realpath --canonicalize-missing "${RUN_DIRECTORY:-weightcast-$SLURM_JOB_ID}")
origin_directory=${ORIGIN_DIRECTORY:-$run_directory} # Better: a node-local disk.
agent_directory=/dev/shm/weightcast-job-$SLURM_JOB_ID
start_id=$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
origin_nodes=("${nodes[@]:0:$((${#nodes[@]} < 5 ? 3 : 5))}")

origins=$(printf '%s:7000,' "${origin_nodes[@]}")
export WEIGHTCAST_ORIGINS=${origins%,} WEIGHTCAST_GATEWAY_URL=https://${nodes[0]}:7200
for name in FLEET_TOKEN PUBLISH_TOKEN API_KEY; do
    export "WEIGHTCAST_$name=$(openssl rand -hex 16)"
done
mkdir -p "$run_directory"
export CLUSTER_STATE_FILE=$run_directory/state-$start_id
echo running >"$CLUSTER_STATE_FILE"
# Each job writes its own state before it reads the others', so two never both continue.
for path in "$run_directory"/state-*; do
    job_id=${path##*/state-} && job_id=${job_id%.*}
    [[ $job_id != "$SLURM_JOB_ID" && $(<"$path") == running ]] || continue
    running_ids=$(squeue --all --noheader --format=%A --states=RUNNING,SUSPENDED,STOPPED)
    if grep --quiet --line-regexp --fixed-strings "$job_id" <<<"$running_ids"; then
        echo stopping >"$CLUSTER_STATE_FILE"
        echo "job $job_id is still running in RUN_DIRECTORY=$run_directory" >&2
        exit 1
    fi
done
rm -f "$run_directory/tls/server.pem" # It names the nodes of an earlier job.
tls_variables=$(weightcast certificates "$run_directory/tls" "${nodes[@]}")
eval "$tls_variables"
if [[ ! -v ORIGIN_DIRECTORY ]] && ! flock --nonblock "$run_directory/flock.test" true; then
    origin_directory=/var/tmp/weightcast-$SLURM_JOB_ID
    echo "$run_directory does not support flock, so the origins store in $origin_directory" >&2
fi
rm -f "$run_directory"/{flock.test,cluster.env} # An existing file would keep its mode.
# For `source cluster.env; weightcast status`.
(umask 077 && export -p | grep '^declare -x WEIGHTCAST_' >"$run_directory/cluster.env")

# usage: run_server AGENT_DIRECTORY ROLE PORT [ARGUMENT...]
# Slurm does not restart a task, so this restarts the server until the task gets SIGTERM.
run_server() {
    local agent_directory=$1 role=$2 port=$3 is_stopping='' directory state
    set -- "$role" "${@:4}" --listen "0.0.0.0:$port" --advertise "$SLURMD_NODENAME:$port"
    trap '' USR1 USR2 # `sbatch --signal` reaches every step. The server inherits this.
    trap 'is_stopping=1' TERM
    if [[ $role == agent ]]; then
        # After `scancel` or the time limit, Slurm starts no further step, and SIGKILL follows
        # SIGTERM soon. So remove the slots on SIGTERM, and any that an earlier job left.
        trap 'is_stopping=1; rm -rf "$agent_directory"' TERM
        trap 'rm -rf "$agent_directory"' RETURN
        for directory in "${agent_directory%-*}"-*; do
            [[ -O $directory ]] && flock --nonblock "$directory/process.lock" rm -rf "$directory"
        done
    fi
    until [[ $is_stopping ]]; do
        weightcast "$@" &
        until wait; do :; done # A trap interrupts it.
        [[ $is_stopping ]] || sleep 1
    done
    # A preemption begins with SIGTERM to every step, and the learner may publish until it exits.
    # Slurm refuses `scancel` by then, so an origin has to poll.
    while [[ $role == origin ]] && read -r state <"$CLUSTER_STATE_FILE"; do
        [[ $state == running ]] || break
        [[ $(jobs -r) ]] || { weightcast "$@" & }
        sleep 1
    done
    [[ ! $(jobs -r) ]] || kill $!
    until wait; do :; done
    [[ $role != origin ]] || rm -f /dev/shm/weightcast-leases-* 2>/dev/null || true # Never reused.
}

# usage: start_servers NODE_LIST ROLE PORT [ARGUMENT...]
start_servers() {
    local node_list=$1 role=$2 port=$3
    srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --job-name="$role" \
        --nodelist="$node_list" --nodes="$(scontrol show hostnames "$node_list" | wc -l)" \
        --ntasks-per-node=1 --output="$run_directory/%N-$role-$port.log" --open-mode=append \
        bash -c "$(declare -f run_server)"'; run_server "$@"' - "$agent_directory" "${@:2}" &
}

# usage: split_arguments TEXT
# Sets the array `arguments`. Quotes group words, and nothing is expanded.
split_arguments() {
    mapfile -d '' arguments < <(xargs --no-run-if-empty printf '%s\0' <<<"$1")
    wait $! # Fails for an unmatched quote.
}

# usage: list_steps ROLE
list_steps() {
    timeout 5 squeue --steps --jobs="$SLURM_JOB_ID" --noheader --format='%j %i' | sed -n "s/^$1 //p"
}

stop_servers() {
    # In any other order, the archive's next cluster waits for this one's hosts.
    for role in worker agent; do
        mapfile -t step_ids < <(list_steps $role)
        [[ ${step_ids[*]} ]] || continue
        timeout 5 scancel --signal=TERM "${step_ids[@]}" || break
        for ((deadline = SECONDS + 15; SECONDS < deadline; )); do
            [[ $(list_steps $role) ]] || break
            sleep 0.5 || true
        done
    done
    echo stopping >"$CLUSTER_STATE_FILE"
    timeout 5 scancel --signal=TERM "$SLURM_JOB_ID" || true # It hangs if the job is ending.
    # A step that was still starting has missed the signal. Slurm kills it when this script exits.
    for ((deadline = SECONDS + 30; SECONDS < deadline; )); do
        [[ $(jobs -r) ]] || break
        sleep 0.2
    done
    # Slurm 22.05 takes a job that exits within a preemption's grace time for finished.
    local preempted_pattern='JobState=(RUNNING|SIGNALING).*PreemptTime=[0-9]'
    if [[ $(scontrol show job "$SLURM_JOB_ID") =~ $preempted_pattern ]]; then
        scontrol requeue "$SLURM_JOB_ID" || true # Refused with `--no-requeue`.
    fi
}
trap stop_servers EXIT

for node in "${origin_nodes[@]}"; do
    start_servers "$node" origin 7000 --data-directory "$origin_directory/origin-$node-$start_id"
done
# Slurm has ended this job's previous start, and every other job in the run directory.
[[ ${ARCHIVE_URL:-} && $start_id == *.0 ]] || PREVIOUS_CLUSTER_STOPPED=1
weightcast init --archive-url "${ARCHIVE_URL:-file://${run_directory//%/%25}/archive}" \
    ${PREVIOUS_CLUSTER_STOPPED:+--previous-cluster-stopped}

publish_token=$WEIGHTCAST_PUBLISH_TOKEN
unset WEIGHTCAST_PUBLISH_TOKEN # Rollout processes do not receive it.
split_arguments "${AGENT_ARGUMENTS:-}"
start_servers "$SLURM_JOB_NODELIST" agent 7001 --data-directory "$agent_directory" "${arguments[@]}"
for ((index = 0; index < ${WORKER_COUNT:-1}; index++)); do
    name=WORKER_ARGUMENTS_$index
    split_arguments "${WORKER_ARGUMENTS:-} ${!name:-}"
    start_servers "$SLURM_JOB_NODELIST" worker $((7100 + index)) \
        --agent-directory "$agent_directory" "${arguments[@]//'{index}'/$index}"
done
start_servers "${nodes[0]}" gateway 7200

WEIGHTCAST_PUBLISH_TOKEN=$publish_token "$@" &
learner_pid=$!
for name in USR1 USR2 TERM; do # `sbatch --signal=B:NAME` reaches only this shell.
    # shellcheck disable=SC2064
    trap "kill -$name $learner_pid || true" "$name"
done
# In `wait`, bash can lose the exit of a child that the same signal ends, and then waits forever.
while kill -0 "$learner_pid" 2>/dev/null; do sleep 0.5 || true; done
wait "$learner_pid"
