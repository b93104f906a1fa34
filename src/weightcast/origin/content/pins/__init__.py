"""The versions that an archive must keep."""
