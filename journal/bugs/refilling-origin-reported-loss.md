# A refilling origin reported an intact version as lost

**Found by** a tester's script, `operator_restore_reports_intact_version_as_lost`.

**Symptom.** While two origins had yet to copy a version from the third, `fetch` said that it was no longer archived.

**Cause.** An origin answered VersionUnavailableError for every pack that it lacked, and a majority of those answers is final.

**Fix.** A read of a manifest gets NotReadyError while the origin's log may be behind, or until every peer has answered that it lacks the pack. Readers already repeat that.

**Cost.** A reader that asks such an origin first asks the next one 0.25 s later.

**Test.** `test_refilling_origin_reports_no_loss`.
