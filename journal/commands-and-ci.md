# Checks that check, commands that clean up, and CI on the oldest dependencies

## The audit's exit status

The audit exited 0 for a file of errors, for an aborted stream with wrong tokens, and for wrong text
in a prefix. The cause was common to all: the parser dropped whatever it found hard to compare.
Reading it for other drops found the text of a resumed output, `delta`, a logprob list shorter than
the tokens, resumed tokens that did not precede the response, `top_logprobs` and `tool_calls`. Each
is now compared, or the record is invalid.

| Option for the text of a part of an output | Result |
|---|---|
| Accept any prefix or suffix of the recomputed text | An empty text passes |
| Recompute with `max_tokens` equal to the prefix | The last token flushes text that the stream had held back for a stop string, so true records fail |
| The recomputer returns each token's text, and runs one token further | Exact. Chosen |

A refusal has no output, so status 0 for a file that also holds verified records is defensible. But
one verified record among 10,000 errors would pass unseen. Status 2 would hide real problems from a
program that logs refusals on purpose. Such a file has its own status, 4.

Of 51 variants of an audit file (encodings, line ends, edited values), 24 pass. The other 27 change
the content or are not JSON Lines, and each message names the line and the cause. One of them is the
prompt in another Unicode normal form, which is another prompt.

## Temporary copies of weights

A SIGHUP handler would not cover SIGKILL. Unnamed files cannot be loaded by an engine that takes a
directory. Removing stale directories at the next start leaves the memory in use until then. The
local cluster's reaper, a process that acts when its pipe closes, already handled all of this, so
`audit` and `fetch` use it. It does not survive a kill of the whole control group.

## Ports of concurrent clusters

A test bind showed a port as free to three launchers before any server listened. A random first port
only makes that rarer. Keeping the port bound with `SO_REUSEADDR` depends on the options of every
server that a test starts. An abstract socket per block of 100 ports is an exact lock, costs one
descriptor per block, and ends with its process.

## One disk for three origins

Measured on a 1 GiB tmpfs: with each origin's own default (no larger than the free space), three
origins took 80% of it. With half of the free space divided among them, 49%.

## Slurm

Measured on Slurm 22.05 with one node and `proctrack/linuxproc`:

| Removal of the slots | Result |
|---|---|
| A final `srun` in the batch script | Not run here. The controller refused even `scancel` from the cancelled job |
| In the agent's task, after the agent has exited | Left after `scancel` and after the time limit. Wrong guess: that tasks get `KillWait` seconds. `srun` itself gets SIGTERM, and forces the step's end at once |
| In the task's SIGTERM trap | Removed in 9 of 9 cancellations and at the time limit. Chosen |

That is still a race with SIGKILL, so a job also removes the unlocked directories of earlier jobs.

## The oldest dependencies

`scripts/test-oldest` turns each `>=` of `pyproject.toml` into `==`, so there is no second list, and
pip suffices. The linters could not share that environment (import-linter needs a newer rich), hence
the `test` extra.

| Dependency | Was | Is | Reason |
|---|---|---|---|
| msgspec | 0.19 | 0.21 | `DecodeError` became a `ValueError` |
| torch | 2.4 | 2.6 | 2.4 lacks the public DTensor module, and 2.5 the public `fully_shard`, which the tests need |
| transformers | 4.56 | 5.4 | Of the 5.x releases, those before 5.4 fail to decode Mamba, and those before 5.2 report GPT-2's legacy buffers as unused |
