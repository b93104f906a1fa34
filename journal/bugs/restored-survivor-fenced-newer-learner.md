# After a restore, an old learner fenced a newer one whose clock was behind

**Found by** a model-run review of the project's own journal, where it was listed as a limit.

**Symptom.** The surviving learner published over the new learner's version, and the new one got `PublisherFencedError`.

**Cause.** Restored origins forget epochs, so only the clock ordered the two publishers.

**Fix.** A publisher remembers the epoch of the entry that its own entries follow. A head with a higher epoch that is not its own comes from a later publisher, whatever the clocks say.
With an archive URL the origins recover the epoch anyway. The clock still decides if the backup also precedes the survivor's predecessor, or if the new learner has not committed yet.

A full test run under load showed a second cause. The survivor was still sending its last upload to a slow origin, and after the restore that origin took the
upload's epoch for the newest. Now only an epoch in the log fences.

**Cost.** After two restores to different histories, a survivor may take an earlier publisher's head for a newer one's, and must be restarted.

**Tests.** In `tests/publisher/test_restored_origins.py`: `test_new_publisher_with_an_earlier_clock_fences_the_survivor`, `test_late_upload_of_a_lost_epoch_fences_no_publisher`.
