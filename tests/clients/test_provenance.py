"""`system_fingerprint` through LangChain and LiteLLM. `scripts/test-clients` runs these."""

import importlib
import os

import numpy as np
import pytest

import weightcast
from weightcast.devtools.cluster.local import ClusterSpec, LocalCluster

# Before the imports: with these, neither library contacts anything but the gateway.
os.environ |= {"LITELLM_LOCAL_MODEL_COST_MAP": "True", "LANGSMITH_TRACING_V2": "false"}
os.environ |= {"LANGSMITH_TRACING": "false", "LANGCHAIN_TRACING_V2": "false"}
langchain_openai, litellm = map(importlib.import_module, ("langchain_openai", "litellm"))
litellm.telemetry = False

MESSAGES = [{"role": "user", "content": "hello"}]


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(ClusterSpec(origin_count=1, agent_count=1)) as cluster:
        yield cluster


@pytest.fixture
def options(cluster):
    url = f"{cluster.gateway_url}/v1"
    return {"base_url": url, "api_key": cluster.config.api_key, "max_tokens": 300}


@pytest.fixture
def fingerprint(cluster, request):
    """Each test has a version of its own."""
    config = cluster.config
    tokens = {"publish_token": config.publish_token, "fleet_token": config.fleet_token}
    with weightcast.Publisher(config.origins, **tokens) as publisher:
        published = publisher.publish({"a": np.resize(list(request.node.name.encode()), 20_000)})
        publisher.wait_for_fleet(published.version)
    cluster.wait_until_serving()
    return f"default:{published.version}:{published.digest}"


def test_langchain_message(options, fingerprint):
    message = langchain_openai.ChatOpenAI(model="default", **options).invoke(MESSAGES)
    assert message.content
    assert message.response_metadata["system_fingerprint"] == fingerprint


def test_langchain_merged_stream(options, fingerprint):
    first, *others = langchain_openai.ChatOpenAI(model="default", **options).stream(
        MESSAGES, stream_usage=True
    )
    assert sum(others, first).response_metadata["system_fingerprint"] == fingerprint


def test_langchain_group(options, fingerprint):
    model = langchain_openai.ChatOpenAI(model="default", n=2, **options)
    result = model.generate([[model.invoke(MESSAGES)]])
    assert len(result.generations[0]) == 2
    assert result.llm_output["system_fingerprint"] == fingerprint


def test_langchain_text_completion(options, fingerprint):
    result = langchain_openai.OpenAI(model="default", **options).generate(["hello"])
    assert result.llm_output["system_fingerprint"] == fingerprint


@pytest.mark.parametrize("provider", ["openai", "hosted_vllm"])
def test_litellm_message(options, fingerprint, provider):
    response = litellm.completion(f"{provider}/default", MESSAGES, **options)
    assert response.choices[0].message.content
    assert response.system_fingerprint == fingerprint


@pytest.mark.parametrize("provider", ["openai", "hosted_vllm"])
def test_litellm_merged_stream(options, fingerprint, provider):
    chunks = list(litellm.completion(f"{provider}/default", MESSAGES, stream=True, **options))
    assert litellm.stream_chunk_builder(chunks, MESSAGES).system_fingerprint == fingerprint


def test_any_model_name_is_answered_by_the_default_model(options, fingerprint):
    message = langchain_openai.ChatOpenAI(model="reward-model", **options).invoke(MESSAGES)
    assert message.response_metadata["model_name"] == "default"
    for stream in (False, True):
        response = litellm.completion("openai/reward-model", MESSAGES, stream=stream, **options)
        response = litellm.stream_chunk_builder(list(response), MESSAGES) if stream else response
        assert response.system_fingerprint == fingerprint


def test_litellm_text_completion(options, fingerprint):
    options["api_base"] = options.pop("base_url")
    response = litellm.text_completion("hello", "text-completion-openai/default", **options)
    assert response.system_fingerprint == fingerprint
