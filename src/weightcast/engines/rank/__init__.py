"""Runs inside one rank of any inference engine: maps, updates and verifies its weights."""
