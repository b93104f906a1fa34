# A stream declared no charset

- **Found by** a model-run tester.
- **Symptom.** `requests` with `decode_unicode=True` changed non-ASCII text, and could split an event.
- **Cause.** It decodes a `text/*` type without a charset as Latin-1.
- **Fix.** The `Content-Type` names UTF-8.
- **Test.** `test_stream_declares_its_charset`.
