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

## Overlapping the stages

CI took 36 minutes with its stages in sequence, and single installations took 2 to 5. Now every stage installs at once and then waits for a file lock, one for each of two lanes: the main
suite and the oldest dependencies in one, and TRL and vLLM in the other. With 32 cores, SGLang and the clients have since got a third. More lanes would oversubscribe the cores, and the tests depend on timeouts. The first such run took 24 minutes with a new stage and
about 150 more tests, while other work kept the load average near 60. A shell's background job ignores SIGINT, which some tests send, so each stage resets it.

The lanes were replaced after three runs in a row had each failed one test of about 8,500. Agents pace their updates by the load of the
whole machine, so other stages changed what the fault tests measured. Now all installations end first, the main suite runs alone, and
only the engine stages overlap. `scripts/constraints.txt` caps every indirect dependency. Caps, unlike pins, let one file serve
environments that need different releases. The build backend is not capped.

## A smaller stage for the oldest dependencies

That stage repeated 3,987 tests, of which 925 start processes. To select fewer, mypy's types marked each statement in a function that
names a dependency or has a value of one of its types (2,451). An import hook recorded the statements that each test ran, in a shared
mapping, so that killed child processes count too. The list has the tests that import torch or transformers, those of the codecs, formats,
store, transport and commands, and a greedy cover of the rest.

| Measured, with the newest dependencies | Tests | Marked statements that ran |
|---|---|---|
| The former stage | 3,987 | 2,110 |
| The list, in a separate run | 1,751 | 2,105 |

One more test has since been added for two of the other five. Two abort a stream whose connection has failed, and one starts the planner's
process. A line that runs does not prove each of its inputs, and the list does not grow by itself: add the tests of a new library call.

## Finding tests that fail by timing

Repetition on 8 cores with 8 test processes found nothing. Pausing random processes of the run with SIGSTOP, for up to 0.06 or 0.5 s at a time,
found some causes. Reading the list of the slowest tests found another.

| Symptom | Cause | Change |
|---|---|---|
| `host_link` did not converge on an overloaded machine | A paced download waited 1 s before it replaced a late parent, although publishes came every 0.22 s | A download whose deadline is within that 1 s keeps the unpaced schedule. Measured under overload: 7 of 28 runs failed before, 0 of 40 after |
| A keeper served nothing after its agent's restart, while the head could not load | It forgot its fallback while the new agent had no current version, so the lease rose | It keeps the fallback. Forced: 16 of 18 runs failed before, 0 of 28 after |
| The same, in 2 of 7 traces | The keeper had no pin, so the new agent did not wait for its report | The agent also waits for a report that needs the previous lease's version. With a slow reconnect: 5 of 8 failed before, 0 of 12 after |
| A fork test passed, in 135 s | A child kept its parent's listener, because `socket.close` waits for uvloop's reference. The test's `connect` blocked on the full backlog, and took its timeout for a refusal | The child closes the descriptor itself, and the test requires a refusal |
| A rollback was downloaded, not rebuilt | Undo steps are recorded in the background | The test waits for each step |
| A fetch beside eight new hosts got no chunk for 10 s | The origins got almost no CPU time while the hosts started: a rebuild of 0.03 s took 3 s. Wrong guess: unfair permits; a FIFO semaphore left the longest wait at 11 s | The test lowers the hosts' priority. The longest wait fell from 10 to 4 s, in one run |
| A crash of llama.cpp never ended | It attaches gdb if that is installed, which a pause can block | The tests set `GGML_NO_BACKTRACE` |

Two more causes were removed without a failure: unseeded global generators, and full garbage collections, which paused a test process for
0.34 s. The one failure of `test_group_keeps_its_version_across_a_lost_worker_and_gateway` has no known cause: 144 more runs with pauses of up to 2 s passed.
