# Fields that cannot change the output got status 400

- **Found by:** a model-run reader of the manual's promises.
- **Symptom:** `parallel_tool_calls: false` without tools, `bad_words: []` and similar defaults of stock clients were refused. On a server that applies them, empty values made a request not resumable.
- **Cause:** the table of neutral values lacked them, and could not express that a field needs another to have an effect.
- **Fix:** more neutral values, and a table of dependent fields. Empty message fields, and bookkeeping fields on `/tokenize`, are accepted.
- **Cost:** none.
- **Tests:** `tests/gateway/test_neutral_fields.py`.
