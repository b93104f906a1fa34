# The grammar probe passed on a vocabulary without a NUL token

**Found by** a reading of the probe.

**Symptom.** A grammar that llama.cpp could not parse gave unconstrained text with status 200.

**Cause.** The probe biased whatever `/tokenize` returned for NUL, and took any reply other than NUL as proof of a grammar.

**Fix.** The probe takes a token whose bytes start with NUL from the vocabulary, or else the EOS token, and compares token IDs.

**Cost.** On such a vocabulary, a valid grammar that permits an empty output is refused.

**Test.** `test_grammar_is_verified_or_refused_without_a_nul_token`.
