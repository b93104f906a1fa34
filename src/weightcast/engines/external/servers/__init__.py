"""One ServerApi for each supported inference server."""
