# An empty marker counted as a truncated weight file

- **Found by** a model-run tester, on real processes. It was a regression from the refusal of [unfinished files](unfinished-weight-files.md).
- **Symptom.** With `model.ckpt` and an empty `model.ckpt.done`, `publish --watch --marker model.ckpt.done` postponed every checkpoint for good.
- **Cause.** Every name with `.ckpt.` counts as a weight file, for TensorFlow's checkpoints, and an empty weight file is refused.
- **Fix.** Such a file may be empty, unless its suffix is one of TensorFlow's or of another weight format.
- **Left.** An empty marker with a weight format's own suffix, such as `model_done.pt`, needs `--exclude` if it is selected.
- **Test.** `test_empty_marker_beside_a_checkpoint_is_no_truncated_weight_file`.
