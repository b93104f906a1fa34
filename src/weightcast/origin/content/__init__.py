"""An origin's bytes: uploads, and the archive on its disk or on storage."""
