# From the repository's root: docker build --file deploy/kubernetes/vllm.Dockerfile --tag weightcast-vllm:0.2.0 .
FROM vllm/vllm-openai:v0.32.0
COPY pyproject.toml README.md LICENSE /source/
COPY src /source/src
# The agent's user, with a home directory for vLLM's caches.
RUN python3 -m pip install --no-cache-dir /source && useradd --create-home --uid 10001 weightcast
ENV HOME=/home/weightcast
USER 10001
ENTRYPOINT ["weightcast"]
