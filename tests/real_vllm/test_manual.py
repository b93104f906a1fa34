import pytest
import transformers

from tests.support.learner import SETTINGS, Learner
from tests.support.manual import HUB_MODEL, PAGE_TIMEOUT_SECONDS, run_page
from tests.support.vllm_fleet import VLLM_VARIABLES


@pytest.mark.timeout(PAGE_TIMEOUT_SECONDS)
def test_the_walkthrough_serves_the_updated_weights(tmp_path):
    learner = Learner(tmp_path, transformers.LlamaConfig(**SETTINGS, tie_word_embeddings=True))
    replacements = {"-- --max-model-len": "-- --enforce-eager --max-model-len"}
    replacements[HUB_MODEL] = str(learner.save_step(0))
    names = run_page("docs/vllm.md", replacements=replacements, variables=VLLM_VARIABLES)
    assert (names["first"].weight_version, names["second"].weight_version) == (1, 2)
    assert names["first"].choices[0].logprobs != names["second"].choices[0].logprobs
