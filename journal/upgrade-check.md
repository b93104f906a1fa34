# Upgrade check for 0.2.0

Somebody who wrote none of the formats ran each earlier release's real code, and then this one on what it had stored. **Nothing was lost, and no program broke.**

## Stored data

`python -m tests.operations.upgrade_check EARLIER_SOURCE` starts three origins, two hosts and a gateway on the earlier release. It publishes 36 versions of a checkpoint
in two shards (12 MB; two dense, one of them with a new tensor), and keeps a session and an interrupted stream on version 30. Where the release can, it rolls back, revokes and evaluates.
Then every process restarts on this release, in place, and the check requires:

- the same log entries and digests, and the same SHA-256 of every file of every version, again after each origin and agent has lost its disk in turn;
- the same tokens from the head, the session and the resumed stream, `version_revoked` for the revoked version, and a passing audit of the earlier outputs;
- six more publishes and a rollback to version 30.

With `--retention`, every second version is dense, and the earlier release has removed 14-16 versions at its archive's limit. The others must be unchanged, and 12 more publishes must remove more.

| Release | Origins' disks | Directory | MinIO | Replica of two hosts | Retention |
|---|---|---|---|---|---|
| `bffed30` | Stopped | | | | Killed |
| `090be7d` | Killed | | | | Stopped |
| `b8ba929` | Stopped | | Killed | Stopped | Stopped, directory |
| `4932f74` | Killed | Killed | Stopped | Killed | Stopped, disks and MinIO |

Each cell is one run that passed, and says how the earlier release ended. The first two releases have no archive URL and no replicas. No agent downloaded the head again, and the publishes were deltas.

## Fixtures in CI

| Format | Released | Test |
|---|---|---|
| Whole directories: log 1, 2, 3 and 5, sessions 1, leases 1 and 2, agent directories 1 and 2, manifests 1 and 2 | Each release | `tests/operations/test_upgrade.py`. `090be7d` and `b8ba929` had no fixture, and have one now |
| Log, with votes and a revocation | 1, 3, 4 | `tests/log/test_storage.py` |
| Pack | 1, 2 | `tests/archive/test_pack.py` |
| Archive on storage | 1, 2 | `tests/storage/test_stored_format.py` |
| Retention marks | 1, 2 | Format 1 is a literal in `tests/archive/test_retention.py`, and format 2 is in the directories of `4932f74` |
| Resume token | 1, 2, 3 | `tests/gateway/test_schema.py`. Format 3 had no stored token, and has one now |
| Audit record | 1 | `tests/audit/test_audit.py`, and the records of the directories |

## Programs of `4932f74`

These ran unchanged on this release, apart from paths and the variables that a fragment leaves to its reader:

- the Python of the README and of the pages on publishing (but for `partition_of`), HTTP, audits, metrics and the pin API, and a replica's publisher;
- `cluster up`, `publish`, `publish --watch`, `status`, `versions`, `fetch`, `rollback`, `revoke`, `audit`, `certificates`, `demo`, `bench` and the `curl` lines;
- `examples/async_rl.py` and `examples/trl_grpo.py` for two steps on SmolLM2-135M-Instruct, with their audits.

A comparison of 1,148 facts about the commands' options and defaults, the exports and their signatures found one break: a custom engine's `prepare_version`. It lets a worker serve while the next version is staged,
and the changelog has its step. Every metric and module path that the earlier manual names still exists.

**Not run:** the commands for vLLM, SGLang, llama.cpp and verl, the `ReplicaVersions` fragment, and the systemd, Slurm and Kubernetes examples. Their options are in that comparison, and the present manual has the same server commands.
