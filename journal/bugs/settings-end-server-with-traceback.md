# Some settings ended a server with a traceback

- **Found by:** a model-run fixer, who started each server with 190 extreme or malformed options and variables.
- **Symptom:** `--max-resident-versions` or a worker's `--max-concurrent-requests` of 2^70 ended the process at its first report. `--server-timeout-seconds inf` failed every load. An `--agent-directory` that is not UTF-8 turned a refusal into status 500.
- **Cause:** the options had no maximum, and error messages were encoded as JSON with their surrogates.
- **Fix:** the three options have a maximum of 2^31, and HTTP error messages escape surrogates.
- **Cost:** none.
- **Tests:** `test_value_that_a_server_cannot_represent`, `test_error_with_a_path_that_is_not_utf_8_is_sent`.
