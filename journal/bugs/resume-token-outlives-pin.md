# A resume token outlived `max_pin_seconds`

- **Found by:** the project's own manual.
- **Symptom:** on a gateway of another machine, the time since the last event was not counted, so a token of any age resumed.
- **Cause:** a token had only its signer's boot clock.
- **Fix:** gateways and `Client` read the origins' boot clocks every 10 s, and a token has a majority's readings. Wall clocks were rejected: a wrong one would abort valid requests.
- **Cost:** about 55 more characters per event with three origins, and one message per origin every 10 s.
- **Tests:** `test_pin_ages_between_gateways_on_different_machines`.
