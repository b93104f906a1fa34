"""The objects whose inherited locks, descriptors and threads a forked child must replace."""

import os
import weakref
from typing import Protocol


class ForkResettable(Protocol):
    def _reset_after_fork(self) -> None:
        """Runs in the child, in no particular order among the instances."""


resettable_instances: weakref.WeakSet[ForkResettable] = weakref.WeakSet()


def _reset_instances_after_fork() -> None:
    # Strong references: one reset may drop the last reference to another instance.
    for instance in list(resettable_instances):
        instance._reset_after_fork()


os.register_at_fork(after_in_child=_reset_instances_after_fork)
