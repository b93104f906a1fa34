# Some grammars got no answer from llama.cpp

- **Found by** a model-run tester of the clients. A model-run fixer reproduced it on llama-server, under a memory limit.
- **Symptom.** `root ::= "a"{5,2}` blocked the whole server, which grew from 29 MiB to 390-580 MiB in 2 s. So did `{5,2}` in a pattern, `minLength`
  above `maxLength`, and `minItems` above `maxItems`. The patterns `^[]]$`, `^a]$` and `^a}$` got no answer, while other requests continued.
- **Cause.** The server's parsers do not return for a repetition with reversed bounds, or for an unmatched `]` or `}` in a pattern.
- **Fix.** The worker scans a new grammar for both before it sends the probe, and answers 400.
- **Cost.** One scan of each new grammar. Such a mistake is refused even where the server would skip it: in an unused definition, in a lookahead, or beside `enum`.
- **Limit.** The scan is no full parser. It misses bounds that are not plain decimal numbers, such as `{+5,2}`, which then exhaust the server's memory like the other grammars that crash it.
  At first it also followed no `$ref`, and then decoded escapes that the server does not, which model-run testers found.
- **Tests.** `test_grammar_that_would_hang_the_server_is_not_sent`, `test_grammar_with_literal_braces_or_ordered_bounds_is_applied`, `test_pattern_behind_any_local_reference_is_checked`.
