# Adapters cannot publish on a new base once their base has 1,024 tags

**Found by** `benchmarks/limits/model_count.py --adapter-count 1023 --gateway-count 1`. **Open.**

**Symptom.** With the documented maximum of 1,023 adapters on version 1 of a base, one could publish on version 2. The next two raised `LimitExceededError: the model already has 1024 tags: remove one with weightcast untag`.
With 100 adapters they published. Each of those tags keeps the base of an adapter's head, so waiting frees none, and following the advice can lose a base.

**Cause.** An adapter has one tag for each base version that its protected versions name, and these count toward `MAX_TAG_COUNT`. Its four latest versions are always protected.
By calculation, 256 adapters that use a new base for each publish stop for good. With a new base every 90 s and the default `max_pin_seconds`, each needs about 15 tags, which permits about 68.

**Test.** `test_adapters_change_their_base_at_the_limit_on_tags`, an expected failure with a limit of 2.
