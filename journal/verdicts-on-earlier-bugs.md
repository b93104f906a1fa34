# Verdicts on earlier bugs

A model-run reviewer checked bugs that had been found at `4932f74`, and that no fixer had examined since. It ran and read `73cba234`.
The tests that this page names exist, but were not run for it, and most were matched by name.
"Unlisted" means that `docs/known-issues.md` had no row at `691f9834`, even if another page states the limit.

## The testers' scripts

Each ran once, unchanged, on two cores of a machine with a load average of 37 to 220. A control omits the trigger, and ran only where the row says so.
Every failure showed the symptom that its script describes, and all are **open and unlisted**.

| Script | Verdict | Result |
|---|---|---|
| `limit_gateway_exits_at_descriptor_limit` | Fails | The gateway exits with "/proc/meminfo: Too many open files". 4,069 streams end with `gateway_lost`, and 1,160 connections without a response |
| `limit_worker_ignores_memory_limit` | Fails | 2,005 MiB with a limit of 512 |
| `limit_stalled_groups_exceed_memory_limit` | Fails | The gateway grows by 1,780 MiB with a limit of 256 |
| `spec_tls_bypasses_memory_limit` | Fails; the control passes | It grows by 980 MiB with a limit of 128, and by 115 without TLS |
| `spec_tls_close_truncates_response` | Fails | 15.1 of 22.0 MB arrive |
| `limit_min_version_burst_is_refused` | Fails | 96 of 160 requests get `overloaded` within 3 s |
| `client_blocked_loop_refuses_published_version` | Fails | It refuses version 2, and reports `head_version=1` |
| `limit_client_burst_starves_roster` | Fails, but the machine was busy | All 50,000 requests get `not_ready`. The script expects three idle cores |
| `spec_versioned_bucket_never_shrinks` | Fails | 31 MiB at a limit of 2, and 297 requests per origin at a restart |
| `operator_undialable_origin_is_healthy` | Fails | With a wrong certificate, and with a wrong fleet token |
| `operator_added_host_drops_certificate_names` | Fails; the control passes | Clients reject the restarted origin |
| `operator_command_line_contract` | Fails; the control passes | All five departures remain |
| `spec_http10_stream_never_ends` | Fails; the control passes | No end after 20 s |
| `stream_without_charset` | Fails; the control passes | `requests` changes the text, and splits one event |
| `spec_slow_storage_link_never_publishes` | Fails | Stopped after 200 s, of which the link needs 95. All 16 writes had timed out at 60 s three times |
| `limit_session_burst_fails` | Passes | All 20,000 trajectories finish in 25 s |
| `storage_restart_with_long_history` | Passes | A publish after 4.9 s, and the second `init` is refused. `test_request_is_served_while_a_long_history_loads` |
| `storage_paused_origin_falls_behind` | Too busy a machine to tell | Stopped after 170 s. The origin was healthy 15 and 30 s after its pause. `test_origin_that_is_behind_checks_only_the_latest_uploads_chain` |
| `slow_first_load_delays_later_reload` | Passes | Updates take 1.0 to 1.5 s. `test_slow_first_load_does_not_count_for_later_ones` |
| `vllm_int8_start_corrupts`, `vllm_int8_reload_corrupts` | Pass | Status 200, with plain vLLM's logprobs and the trainer's 16 tokens. `test_int8_with_a_draft_that_has_its_own_checkpoint` |
| `fp8_without_scales` | Passes | `test_quantized_model_is_refused_by_name_in_the_engine_and_the_audit` |
| `wrapper_tensors` | Passes | `test_wrapper_is_published_as_its_plain_tensor` |
| `empty_gateway_file` | Passes | `test_refusal_names_the_option_and_the_file` |
| `vllm_grammar_logprobs_are_masked` | Not run; fixed, by reading | `test_grammar_is_refused_beside_logprobs` |
| `vllm_stale_draft` | Not run; fixed, by reading | `test_draft_in_the_version` |
| `trl_extra_lacks_requests.sh` | Not run; fixed, by reading | The extra has `requests`, and `scripts/test-extras` installs each extra alone |

## The README's 14 losses, wrong answers and exposures

All were read.

| Issue | Verdict | Test or argument |
|---|---|---|
| A restore reuses numbers, and a cut-off host admits a lost version | Fixed | `test_restore_of_every_origin_reuses_no_version_number`, `test_host_that_is_cut_off_stops_admitting_at_a_restore`, `test_undeclared_restore_is_refused` |
| The same, if the backup overwrites the files in place, predates 0.2.0, or is on a file system without birth times | **Open, unlisted** | Only a surviving agent or publisher notices |
| The same, after a block-level snapshot with no surviving process | Beyond any design | Every disk and message equals that of a restart at the time of the snapshot |
| A restore loses later versions, revocations and sessions | Beyond any design | Every disk that stored them is gone |
| A fence is lost in a restore | Fixed | `test_epoch_is_archived_just_after_an_outage_of_the_storage` |
| A restore revives a deleted session | Fixed | `test_deleted_session_stays_deleted_after_a_restore_of_every_origin` |
| A chunk is damaged on every origin, or beyond parity on storage | **Open, unlisted** | It moved to the assumptions, and both expected failures are gone. A prototype with parity on the origins' disks passed one. Only the loss of all redundancy is beyond any design |
| The archive drops a running evaluation's version | Fixed through a gateway or `Client`. **Open, unlisted** for a direct request | `test_restart_keeps_an_evaluations_version_whose_age_protection_ends`, and the schedule `unreported_evaluation`. A direct request's pin counts only while the origins reach its host |
| Root or a memory fault changes a slot | Beyond any design | A change between the last check and the use causes no event. It is an assumption |
| An abandoned disk of five returns | Fixed | `test_abandoned_disk_of_five_that_missed_a_peer_stays_inactive` |
| `revoke` succeeds while a superseded cluster serves | Fixed | `test_revocation_is_unconfirmed_while_a_superseded_cluster_lacks_its_storage` |
| That cluster serves until it can read the storage | **Open, unlisted** | It moved to the assumptions. A lease on the storage would end it, and stop the fleet in every outage of the storage |
| A copy at the same addresses shares the archive | Fixed | `test_original_that_resumes_after_a_copy_at_its_addresses_is_fenced`, `test_copy_at_the_same_addresses_waits_for_a_full_storage`, `test_copy_is_refused_while_its_counterpart_alone_is_down` |
| A future marker whose publish failed | Fixed | `test_future_marker_whose_publish_failed_precedes_a_later_checkpoint` |
| OpenAI's client repeats a request behind a proxy | Beyond any design | The repetition has the same bytes as a retry after a 503, which must run. It is an assumption |
| A special token inside a character on llama.cpp | Fixed | `test_token_ids_are_the_sampled_ones_although_others_have_the_same_bytes`. The resampling is deleted |
| llama.cpp ignores schema keywords | Fixed | `test_schema_keyword_is_applied_or_refused` |
| TLS is off by default | Fixed | `test_default_server_does_not_answer_in_clear_text_beyond_loopback` |

The README's 34 outages and missed promises were not examined.

## The testers' earlier bugs that have no script above

All were read.

| Bug | Verdict | Test |
|---|---|---|
| A response's `model` repeats an unknown name | Fixed | `test_any_name_works_without_origins_while_there_is_one_model` |
| A list of names guards vLLM's copies of weights | Fixed, but for a listed remainder | `test_copy_that_the_first_forward_pass_keeps_outside_the_model_is_updated`, `test_state_of_a_later_forward_pass_prevents_any_change`. Open: `test_copy_made_outside_the_dispatcher_prevents_updates` |
| A separate draft gets the target's tensors | Fixed | `test_int8_with_a_draft_that_has_its_own_checkpoint` |
| SGLang's elastic experts read a reused slot | Fixed | `test_setting_that_gives_wrong_results_is_named` |
| `audit` calls honest outputs mismatched | Fixed | `test_difference_that_rounding_or_a_mask_explains_is_not_a_mismatch` |
| The prompt `[99999]` ends every SGLang server | Fixed. An unknown cause can still end two servers, which is an assumption | `test_token_id_beyond_the_vocabulary_never_reaches_the_server`, `test_request_that_crashes_servers_is_stopped_and_others_resume` |
| Fast reloads break P7 | Fixed | `test_worst_second_of_an_update_keeps_its_throughput` |
| A loaded `state_dict` cannot follow its checkpoint | Fixed | `test_loaded_state_dict_is_a_successor_but_real_changes_are_not` |
| NaN gives "malformed reply"; two builds print one version | Fixed | `test_weights_that_give_nan_are_named`, `test_version_option_tells_builds_of_one_release_apart` |
| Closed publishers keep their threads | Fixed | `test_closed_publisher_has_no_thread` |

## Faults that the journal or the manual admitted

All were only read, except J22 and J25.

| ID | Fault | Verdict | Test or evidence |
|---|---|---|---|
| J1 | A full disk drops old versions | Fixed on the origins' disks. Open and listed for `file://` | `test_disk_that_fills_during_a_publish_drops_no_version`. Open: `test_shared_directory_that_fills_at_a_start_or_a_publish_drops_no_version` |
| J1 | On storage, the lowest origin's limit applies | **Open, unlisted** | `docs/archive.md` states it |
| J2 | llama.cpp's token IDs are drawn | Fixed | `test_token_ids_are_the_sampled_ones_although_others_have_the_same_bytes` |
| J3 | Overrides and omitted settings are not compared | **Open, unlisted** | `list_different_settings` skips an omitted setting, and nothing reads `--hf-overrides` |
| J4 | A refused copy takes over after 14 s | **Open, unlisted** | `docs/archive.md` warns of it |
| J5 | The watcher misjudges copies | Open, listed | `test_copy_of_a_checkpoint_that_no_watcher_saw_is_not_published`, `test_checkpoint_with_the_samples_of_a_skipped_and_deleted_one_is_published` |
| J6 | A tied head differs between ranks | Fixed | `test_tied_output_head_must_equal_an_embedding_of_another_rank` |
| J7 | SGLang's weights, windows and LongRoPE are unchecked | Fixed | `test_process_with_half_of_a_fused_parameter_gets_no_request`, `test_model_that_differs_from_transformers_gets_no_request` |
| J8 | Damage to a base and a delta; an earlier release's only index | **Open, unlisted** | From the journal. No fix or test was found |
| J9 | Unfinished files are published | Open, listed | `test_file_that_is_extended_before_it_is_filled_is_not_published` |
| J10 | A cast overflows, and rounds scales | Fixed. **Open, unlisted** for verl's own cast with `shard_export` | `test_overflow_publishes_nothing_and_leaves_the_publisher_usable`, `test_quantization_scales_and_router_biases_keep_their_dtype` |
| J11 | verl's trajectories mix versions | **Open, unlisted** | verl's client continues them, which a checkpoint engine cannot prevent. `test_mixed_versions_must_be_accepted` |
| J12 | The base is checked with XXH3 alone | Fixed | `test_corrupt_base_that_keeps_its_checksum_gives_no_delta` |
| J13 | Old disks on a majority | Fixed for copies. Otherwise as for a restore above | `test_undeclared_restore_is_refused` |
| J14 | A backup lacks a revocation or the head | Fixed, if `weightcast sync` precedes it | `test_sync_waits_until_a_backup_has_all_that_was_confirmed` |
| J15 | A clock step ends protection at an upgrade | **Open, unlisted** | `_estimate_ages` is unchanged. It applies only to retention marks of format 1 |
| J16 | An old learner publishes after a restore | Fixed for a declared restore | `test_only_a_new_publisher_continues_after_a_restore` |
| J17 | `revoke` ignores an earlier release's hosts | Fixed | `test_claim_reports_only_what_is_known_of_its_predecessor`. No test with a running earlier release was found |
| J18 | A server's copy is checked only at a load | **Open, unlisted** | `docs/vllm.md` states it. The assumption on memory faults names only slots |
| J19 | An unparsable grammar without a NUL token | **Open, unlisted** | `check_grammar` still depends on that token |
| J20 | A vanished setting passes the schema check | Fixed. **Open, unlisted** with a damaged head | `test_setting_may_not_vanish_from_a_remaining_file` |
| J21 | Origins that start in a storage outage | **Open, unlisted** | `docs/archive.md` states it |
| J22 | `{+5,2}` passes the grammar scan | **Open, unlisted** | Ran `check_grammar_syntax`, without a server: it accepts that, and refuses `{5,2}` |
| J23 | Evaluations fill the archive | **Open, unlisted** | The grace period remains, and a killed gateway's pins last `max_pin_seconds` |
| J24 | Two fetches without `flock` | **Open, unlisted** | `_is_locked_elsewhere` takes that error for a free lock |
| J25 | `Client` advances the default generator | Not reproduced | Ran 100 requests through a `Client`: the state was unchanged. aiohttp 3.14.5 draws masks from its own generator. No test covers `Client` |
| J26 | vLLM omits a function's unknown keys; penalties differ | **Open, unlisted** | `nested_keys` has no entry for `tools`, and vLLM 0.32 drops such keys. llama.cpp's penalties count the prompt. The manual no longer states either |
| J27 | Other secrets in selected files | Beyond any design | An arbitrary secret has no format that tells it from a setting |
| J28 | `/health` needs no secret; a fleet token can delay hosts | **Open, unlisted** | `docs/operations.md` and `docs/architecture.md` state them |
| J29 | A majority's restart needs every origin | **Open, unlisted** for five origins | `docs/deployment.md` states it |
| J30 | A holder dies during a rollback | Beyond any design | The survivors cannot tell whether the dead origin accepted, so they can neither discard nor commit the entry |
| J31 | Resident memory exceeds the limit | **Open, unlisted** | The scripts above exceed it by other causes. This one was not repeated |
| J32 | A stall at an archive's opening; `close()` in a handler | **Open, unlisted** | From the journal. No fix was found |
| J33 | Publishes restart a replay | **Open, unlisted** | `test_replay_is_not_protected_at_the_cost_of_a_request_that_cannot_resume` asserts it |
| J34 | `audit` cannot tell neighbors on external servers | **Open, unlisted** | `docs/audit.md` states it |
| J41 | `revoke` cannot confirm, and ends at 4,096 | The wait has a declaration. The limit is **open, unlisted** | `docs/tags.md` states both |

J35 to J40 and J42 to J46 were not examined.
