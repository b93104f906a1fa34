"""Converts LoRA adapters and loads them into a server."""
