# The examples under real schedulers

## Problem

A requeued Slurm job could not start: one origin found its old log, two had none, and `init` never overwrites a cluster.
`sbatch --signal` ended every server. All three examples sent weights and the API key in clear text.

## Requeue

Each start of a job now creates a new cluster, with empty origins, that continues an archive on the shared file system. It costs the
7 s for which `init` watches the old cluster's heartbeats. Keeping the origins' directories instead would need `flock` on the shared
file system, and three copies of each version there.

## What real Slurm showed

`experiments/schedulers` runs Slurm 22.05 and systemd 252. The first two drafts had passed the tests with substitutes for Slurm.

| Draft | Result | Fix |
|---|---|---|
| Every server restarts after SIGTERM, until the batch script signals again | `scancel` cannot signal a job that is ending. The servers ran until SIGKILL, 32 s later, and left their slots in `/dev/shm` | Only origins return, and they poll a state file. A requeue takes 7 to 8 s, and the learner's last publish succeeds |
| The script exits with the learner | A learner that exited within a preemption's grace time left the job `COMPLETED`, so training ended for good | The script requeues a job that has a `PreemptTime`. 19 of 19 further preemptions requeued |
| The script forwards signals from within `wait` | When one signal reaches both the shell and its child, bash can lose the child's exit: 94 of 300 runs of a small reproduction hung | It polls the learner: 0 of 300 |

Two failures were the experiment's own: it took the brief state `SIGNALING` for the job's end, and Slurm's exiting step daemon for a
leftover process. In the last whole run, all 257 outputs of two jobs and four clusters were verified from the archive alone.

## systemd

Six machines, with a restart of every server and then SIGKILL for every origin, agent and worker.

| Publish interval | Verified outputs | Aborted requests | Slowest publish |
|---|---|---|---|
| 0.5 s, two runs | 293 and 236 | 19 and 13 | 0.27 s |
| 3 s | 383 | 0 | 0.16 s |

The first load was sized wrongly. Its requests spanned up to 12 versions on three hosts, and each abort of the second run, which
recorded causes, named the lack of a slot. That run also had one connection that a stopping gateway closed during the TLS handshake.
The client now treats that like a refused connection, as a load balancer does.

## TLS

| Question | Choice | Why |
|---|---|---|
| A shell script around OpenSSL, or a command | `weightcast certificates` | Slurm copies the batch script away from its neighbors, and the short OpenSSL recipe needs release 3 |
| Pods advertised their IP addresses, which no certificate can list beforehand | A StatefulSet and a wildcard | OpenSSL needs two labels after the wildcard, so the names include the namespace |
| Prometheus dials IP addresses too | One more name in each certificate, and `server_name` | Verification stays on |

A test captures every packet of a cluster with replicas and a seeding publisher. It finds the weights, the prompt and the API key
without TLS, and none of them with it.
