# A restored head of an adapter lost its base

- **Found by** a model-run tester.
- **Symptom.** After `restore --head-version math=1`, the archive dropped that version's base, and every request for the adapter got 503 for good.
- **Cause.** A publish had released the base's tag. `rollback` sets it again, and neither kind of restore did.
- **Fix.** `restore` checks the base and writes its tag into the prepared directory. A tag through the cluster would need a majority that has the base, and the other origins start empty.
  With an archive URL, `init` sets the tag once the models are active. If that base is gone, `init` reports it after the restore, and the adapter needs a rollback.
- **Tests.** `test_restore_tags_the_base_of_a_selected_head`, `test_restore_refuses_a_selected_head_whose_base_is_gone`.
