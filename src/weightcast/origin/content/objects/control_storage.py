"""Threads for the storage requests that reads of packs must not delay."""

import asyncio
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from weightcast.archive.objects.bucket import Bucket
from weightcast.system.idle import create_executor

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")


class ControlStorage:
    def __init__(self, bucket: Bucket, thread_count: int) -> None:
        self.bucket = bucket
        self._executor = create_executor(thread_count, "archive-control")

    async def call(
        self,
        function: Callable[Parameters, ResultT],
        *arguments: Parameters.args,
        **options: Parameters.kwargs,
    ) -> ResultT:
        """A cancellation does not wait for the call."""
        return await asyncio.wrap_future(self._executor.submit(function, *arguments, **options))
