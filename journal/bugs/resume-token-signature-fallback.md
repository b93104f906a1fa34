# A resume token was checked against two signatures

- **Found by** a model-run review of the [fix for reordered keys](resume-accepted-reordered-tools.md).
- **Symptom.** A token of format 3 also verified without its salt, and every refused token had its inputs hashed twice. No release signs such a
  token, and a client cannot.
- **Cause.** The check tried the salted signature and then that of the earlier formats.
- **Fix.** The format, which is the first signed byte, selects the salt.
- **Cost.** None. Formats 1 and 2 open as before; the test has a token of `b8ba929` for a chat with tools.
- **Test.** `test_only_a_released_format_is_signed_without_the_key_order`.
