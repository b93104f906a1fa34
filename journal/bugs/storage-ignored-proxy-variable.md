# The storage client ignored its provider's variables for HTTP

- **Found by:** a model-run tester who compared the product with outside specifications, on real processes.
- **Symptom:** weights and signed requests bypassed `AWS_PROXY_URL`. `AWS_ALLOW_HTTP=false` had no effect.
- **Cause:** `client_options` replaces every client option that obstore has read from the environment.
- **Fix:** `Bucket` reads those variables for the URL's provider, and passes them on. The request timeout stays its own, because callers choose it.
- **Cost:** a variable that was set and ignored now applies.
- **Tests:** `tests/storage/test_client_variables.py`.
