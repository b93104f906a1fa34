# A malformed `Expect` header gave 500, and some routes ignored query parameters

- **Found by:** a model-run tester of the gateway.
- **Symptom:** an `Expect` value that is not UTF-8 gave status 500 and a traceback. The routes for models, one session and statistics accepted any query parameter.
- **Cause:** aiohttp's handler quotes the value in its response. Each route had to call the check itself.
- **Fix:** the server has its own handler, and checks every route that needs the key.
- **Cost:** none.
- **Tests:** `test_expect_header_is_answered`, `test_every_route_with_a_key_refuses_query_parameters`.
