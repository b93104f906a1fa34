"""Checks one generation request and its output."""
