# The first claim omitted an origin

- **Found by** CI, which refused a submission because `test_clean_restart_continues_the_generation_without_a_wait` counted three claims instead of two.
- **Symptom.** `init` on an empty archive sometimes wrote two claims. No data was at risk, but every later record's number shifted, and five more tests name a record by its number or count the claims.
- **Cause.** Any first claim needed only a majority's incarnations, so that a majority can create a named model. In 8 of 12 measured starts, the default model's listed two of three origins.
  The third could inherit the generation only from active peers. If it asked after they had joined and before they were active, it appended a claim of its own. If it asked earlier, it slept for a second.
- **Fix.** The default model's first claim lists every origin: 12 of 12 starts. That costs no availability, because `init` already waits until all are active. A named model can still get a second claim, which is safe.
- **Rejected.** Counting from a baseline in the test would have left the other five tests exposed.
- **Test.** `test_only_a_named_model_omits_an_origin_from_its_first_claim`. The test that failed is unchanged.
