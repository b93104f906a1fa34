"""Compares a version with the checkpoint that a server started on."""
