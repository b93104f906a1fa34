"""Replaces per-chunk parent choice in every process that has this directory on PYTHONPATH.

    PYTHONPATH=experiments/stripe_trees STRIPE_TREES=trees weightcast bench ...

STRIPE_TREES is `trees` (re-parented stripe trees) or `hybrid` (trees, and pull what is late).
journal/broadcast.md has the comparison.
"""

import os
import sys

if {"origin", "agent"} & set(sys.orig_argv) and os.environ.get("STRIPE_TREES"):
    import stripe_trees

    stripe_trees.install(is_hybrid=os.environ["STRIPE_TREES"] == "hybrid")
