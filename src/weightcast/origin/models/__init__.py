"""The models of an origin, each with its own log, content and fleet services."""
