# Two versions took turns in an engine without progress

**Found by** a model-run tester of the fix for `--max-loaded-versions 2`, which caused it.

**Symptom.** Two requests on two old versions of the transformers engine both stopped at about 405 of 574 tokens, with a load every 5 s.

**Cause.** A turn lasted 5 s or 5 loads, but a resumed request first replays its output. Once that took 5 s, no turn added a token.

**Fix.** A turn starts once every request that arrived with the load has a new token, and lasts 5 times as long as the load and those prefills.

**Cost.** Longer turns, so a longer wait for the other version.

**Test.** `test_turn_does_not_end_before_the_prefills_that_followed_its_load`.
