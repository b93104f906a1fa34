# Paused origins of an earlier release are not fenced by their upgraded copy (open)

- **Found by:** a model-run tester, as a lead. Confirmed by reading that release, and not run.
- **Cause:** that release stops only at a log record with another `cluster_id`. A copy keeps the ID, and cannot tell that original's unchanged heartbeats from those of a plain upgrade.
- **Why it stays:** no code was tried. Every upgrade would have to append a claim with a false `cluster_id`, which this release's origins and the repair of records would have to skip. An upgrade could then no longer start on a full storage. The upgrade steps stop every origin first.
- **Test:** none; it needs that release's programs.
