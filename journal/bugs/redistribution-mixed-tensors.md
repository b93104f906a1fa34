# Ranks whose mappings differed in order published mixed tensors

- **Found by** the model that fixed the publisher, while reading how `DTensor`s are redistributed.
- **Symptom.** Two column-sharded tensors of one shape, in different orders on two ranks, were published with each other's columns. No error was raised.
- **Cause.** Each rank redistributed its tensors in its own order, and collectives are matched only by order.
- **Fix.** A mapping's tensors are redistributed in the order of their names. A generator's order cannot be changed, so the ranks compare it, and refuse.
- **Test.** `test_different_orders_on_the_ranks_never_mix_tensors`.
