"""A private generator. Programs seed the default one, often equally in each of their processes."""

import os
import random

private_random = random.Random()
os.register_at_fork(after_in_child=private_random.seed)
