"""The three ways in which a server gets a version."""
