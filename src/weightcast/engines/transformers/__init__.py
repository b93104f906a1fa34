"""The engine that runs a Hugging Face model in the worker's own process."""
