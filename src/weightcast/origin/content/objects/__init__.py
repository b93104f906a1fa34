"""An archive on object storage or a shared file system."""
