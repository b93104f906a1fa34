# The archive dropped the base of an adapter version under evaluation

**Found by** three testers, with a session on an old adapter version and no fault.

**Symptom.** The session's first turn succeeded. After further publishes, the next got `version_unavailable`, and the base was gone for good.

**Cause.** Sessions and archive pins were stored only in the adapter's model. Only a tag kept the base, and the learner removes it once the adapter version is old.

**Fix.** The gateway also writes an archive pin in the base's model, before it accepts the session or runs the request. A session's pin has the same deadline, and a block ID that follows from the session's, so whichever gateway deletes the session deletes the pin.
The origins could instead have counted the adapter's pins among the base's. But an origin's models recover and fail separately, so every base would have had to wait for all of its adapters before it dropped anything.

**Cost.** One more write to the origins for each such session, and one more read and write for its deletion. Gateways of earlier releases write no such pin.

**Test.** `test_an_evaluation_session_pins_its_base_until_its_deletion` and `test_an_evaluation_request_pins_its_base_until_its_end`.
