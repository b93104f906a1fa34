"""An archive on the origins' own disks."""
