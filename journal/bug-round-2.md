# The second bug round

All testers and fixers were model-run. Each fix has a file in [`bugs/`](bugs) with its test. [Known issues](../docs/known-issues.md) has every open bug,
and [the verdicts](verdicts-on-earlier-bugs.md) cover the earlier lists and the scripts on crashes and limits.

## Bugs that were known at `4932f74`

Each script ran before and after its fix, with its control.

| Kind | Fixed | Remains open |
|---|---|---|
| Unknown taken for absent | A full disk, a moved archive, a deleted pack, a transient SQLite error, a failed `init`, a missing bucket, a failed `stat`, a refilling origin, cold objects, Ceph's quota, write conflicts | A `file://` archive whose disk fills during a publish or before a start |
| Training | Aborts that a rollout catches, shared tasks, a new session on a revoked version | A shared task's first turn that is aborted and caught: the abort cannot be attributed to a group |
| Engines | Overwritten weights, llama.cpp's token IDs, context and chats, the end of text, tool calls, RoBERTa | |
| Inputs | Unfinished files, shards without an index, unmerged layers, tied heads, casts, headers, the base's checksum, vanished settings, forks | A preallocated file; the schema check with a damaged head (not tried) |
| The watcher | Rewritten shards, a moved directory, a clock step, a marker that is a model's file | Two cases with deleted checkpoints; a rewrite before the first read |
| Revocation and clocks | Replaced agents, reboots, one wrong clock | A wrong clock when fewer than three origins hold the session |
| Secrets | Passwords in endpoints, the provider's variables | |
| Others | A stream's charset. `core_retry_fences_itself` and `core_gap_starves_refill` already passed | 14 scripts on crashes, limits and commands: not reached |

Four scripts had to be ported, because an interface had changed or their trigger no longer fired: the deleted pack, the refilling origin, the failed `init` and the watcher's clock step.

## First submission: the testers' finds

Three testers ran for about an hour on code that only its authors had checked. They reported 30 finds, of which 28 differ. None was on a list.

| Part | Fixed | Open |
|---|---|---|
| Adapters | An evaluation lost its base (all three testers); a fenced learner released a base; `lm_head` on SGLang; permuted rows with factors, and with scales; LoRA-GA | New requests wait instead of being refused; readiness with a revoked base; SGLang exits with more ranks than key-value heads |
| Restores | A lost model got `default`'s weights; its audit and requests; requests on a lost adapter version; an adapter head's base; damaged versions; a backup without named models; `init` with a lost majority; `sync` and a new tag | |
| Ownership | A superseded cluster claimed a new model; a reset `max_pin_seconds` | An earlier release's `init` directly after an upgrade or restore (narrowed) |
| Core | A rollback's retry; a client's model and a session; a lagging origin's limit; `tag --move` at the limit | A gateway that follows a cut-off origin (two finds); `revoke` with two lost links. Neither was tried |

One more find was a wrong sentence in the manual: a full gateway refuses session turns too.

What held, at the commit before the fixes: 36,942 requests and 282,735 recomputed tokens under 225 faults had no wrong token, no mixed output and no token after a revocation.
1,405 outputs of adapters on vLLM, SGLang and transformers matched PEFT. Seven upgrades from the four releases passed.

## First submission: regressions of the fixes

| Regression | Found by | State |
|---|---|---|
| An origin's own log stopped uploads if the limit was the whole disk | A tester of the fix | Fixed |
| An empty `model.ckpt.done` counted as a truncated weight file | A tester of the fix | Fixed |
| A tool call with an untyped alternative stayed in `content` | A tester of the fix | Fixed |
| A corrupt `tokenizer_config.json` in the head blocked every new publisher | A tester of the fix | Fixed |
| Five origins with the default limit fill a disk that they share, if it holds fewer than about 45 versions | A tester of the fix | Open. The reservation that causes it closes a loss, so it stays. An in-process test also failed without the reservation, so there is no expected failure |

## Leads

- A single one-version worker that takes turns gave 8 of 20 new requests a retryable 503, without a fault.
- An evaluation of an unloadable version was silent for 135 s under faults, once.
- DeepSeek-V3 on vLLM's CPU build differs from transformers by 0.04 to 0.07, already at version 1.
- Read only: SGLang's text-only Llama 4 never permutes `q_proj` and `k_proj`. Vision towers with unusual names are quantized.
- Read only: a new cluster on storage does not carry over the adapters' revocations that hosts check. `keep_every` on an adapter tags no base that was released earlier.
- Read only: a restarted origin may drop a session that it has acknowledged while the write to its peers is in flight. A paused origin that resumes after its storage was restored may write beyond the new tail.
- Read only: a GGUF without a chat template may render as ChatML. Unmerged layers pass if `config.json` has an `auto_map`. The watcher ignores a revoked checkpoint even after its configuration is corrected.
- The check for permuted rows also refuses adapters for `query_key_value` of Bloom and Falcon on vLLM. A session on an adapter whose base has left the archive is created with status 200.
- Speed: a full history never fetches a missed undo step, and `SlotCache._blocked_times` can defer a fill by 5 s.
