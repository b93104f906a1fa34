"""Reaches the plugin in each rank of a server."""
