# The soak benchmark could report growth where there was none

- **Found by:** the project's own runs of the benchmark.
- **Symptom:** an origin's window medians varied by up to 4 MiB, against a tolerance of about 3.
- **Cause:** freed chunk buffers stay private until the next trim, so an origin's samples are either about 37 MiB or 42 to 51. The median jumps when the second kind exceeds half of a window.
- **Fix:** private memory is judged by each window's minimum, which a leak raises and freed buffers do not. In one run of `quick`, an origin's last four medians were 38.7, 37.3, 38.7 and 38.9 MiB, and its minima 35.8, 36.2, 36.5 and 36.7.
- **Cost:** `window_medians` in `result.json` is now `window_levels`.
- **Test:** `test_freed_buffers_that_await_a_trim_are_not_growth`.
- **Corrected:** a model-run review showed that one low sample in the last window then hid any growth, in every role. The median is the rule again. Only an origin differs: its minima may not grow, and its last median may not exceed the earlier 90th percentiles. `test_growth_is_reported_although_one_sample_is_low` fails with minima alone.
