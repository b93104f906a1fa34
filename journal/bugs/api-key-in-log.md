# The API key was written to the log

- **Found by:** a model-run tester of operations.
- **Symptom:** a key from a file with CRLF line ends, sent by curl, appeared in the logs of gateways and workers. So did one in any other malformed `Authorization` header.
- **Cause:** `api/server.py` logged the message of aiohttp's parser error, which quotes the offending line.
- **Fix:** the log has only the error's class. The client still gets the parser's message.
- **Cost:** an operator sees less about a malformed request.
- **Test:** `test_malformed_header_is_logged_without_the_api_key`.
