"""The experts that each token was routed to, as a `.npy` file of shape (token, layer, expert)."""

import io

import numpy

from weightcast.config import MIB
from weightcast.engines.external.client import ServerError
from weightcast.errors import InvalidRequestError

MAX_ROUTED_EXPERT_BYTES = 64 * MIB  # They cross a link as one message.


def check_expert_start(start: int, prompt_token_count: int) -> None:
    if start >= prompt_token_count:
        raise InvalidRequestError(
            f"routed_experts_prompt_start={start} is not below {prompt_token_count=}"
        )


def encode_routed_experts(experts: numpy.ndarray | None, token_count: int) -> bytes:
    """Use the smallest dtype. `experts` is None if the server has reported none."""
    if experts is None:
        raise InvalidRequestError(
            "return_routed_experts needs a mixture of experts, on a server that was started with "
            "--enable-return-routed-experts"
        )
    if experts.ndim != 3 or len(experts) != token_count or not experts.size:
        raise ServerError(f"routed_experts has shape={experts.shape}, expected {token_count=}")
    dtype = numpy.result_type(*map(numpy.min_scalar_type, (experts.min(), experts.max())))
    if (byte_count := experts.size * dtype.itemsize) > MAX_ROUTED_EXPERT_BYTES:
        raise InvalidRequestError(
            f"routed_experts has {byte_count=}, over the limit of {MAX_ROUTED_EXPERT_BYTES}: "
            "skip more of the prompt with routed_experts_prompt_start"
        )
    numpy.save(file := io.BytesIO(), experts.astype(dtype, copy=False))
    return file.getvalue()
