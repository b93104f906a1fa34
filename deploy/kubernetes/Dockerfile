# From the repository's root: docker build --file deploy/kubernetes/Dockerfile --tag weightcast:0.2.0 .
FROM python:3.11-slim
COPY pyproject.toml README.md LICENSE /source/
COPY src /source/src
RUN pip install --no-cache-dir /source
USER 10001
ENTRYPOINT ["weightcast"]
