# `keep_every` on an adapter kept versions without their bases

- **Found by:** reading, and then reproduced on real origins.
- **Symptom:** after `config set keep_every` on an adapter, its earlier multiples stayed archived, but a full archive could drop their bases.
- **Cause:** a publish only spares the tags of the bases that are needed. Nothing restored one that had been released under the earlier setting.
- **Fix:** the command tags those bases before and after its change, as `tag` does. It skips a base that is already dropped or revoked.
- **Cost:** a few round trips for each base. If the bases exceed the limit on tags, the setting is refused.
- **Test:** `test_keep_every_tags_the_released_bases_of_the_versions_that_it_keeps`.
- **Regression:** a tester of this fix found that a refusal at the limit on tags left the added tags in place. They are now removed.
