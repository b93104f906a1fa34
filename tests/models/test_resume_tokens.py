"""A resume token on a server that takes its model's name for one of the default model."""

import pytest
from msgspec.structs import replace

import weightcast
from weightcast.api.requests import CompletionRequest, Resume
from weightcast.api.resume_token import ResumeTokenSigner, verify_resume_token
from weightcast.api.trajectory import TokenBatch, Trajectory

KEY = b"k" * 32


@pytest.mark.parametrize(
    ("name", "error_type"),
    [("policy", weightcast.RequestRefusedError), ("other", weightcast.InvalidRequestError)],
)
async def test_token_of_an_unknown_model_is_refused_but_not_invalid(name, error_type):
    request = CompletionRequest(prompt="a", max_tokens=4, model="policy")
    trajectory = Trajectory(request, None)
    trajectory.set_source(1, "ab" * 32, {"engine": "scripted"})
    token = ResumeTokenSigner(KEY, trajectory).sign_batch(TokenBatch(0, [7], "", None, None))
    resumed = replace(request, resumes={0: Resume(token, [7])}, requested_model=name)
    assert verify_resume_token(KEY, resumed).version == 1
    with pytest.raises(error_type):
        verify_resume_token(KEY, replace(resumed, model="default"))
