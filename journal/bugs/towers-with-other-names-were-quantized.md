# Towers with other names were quantized

- **Found by:** reading. A scan of the image-text architectures of transformers then showed Video-LLaVA's `video_tower` and Idefics 2's `perceiver_resampler`.
- **Symptom:** their matrices were quantized, although the manual says that towers stay as they are.
- **Cause:** the list of such names lacked them, and MiniCPM's `vpm` and `apm`.
- **Fix:** the list has them. A tower with yet another name needs `keep_dtype`.
- **Rejected:** a list of the text model's prefixes, which would silently stop quantizing models with an unknown one.
- **Cost:** the next quantized publish of such a model changes its schema.
- **Test:** `test_configuration_lists_every_other_matrix`.
