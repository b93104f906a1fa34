"""An origin's log replica, with the leases and notifications that follow from it."""
