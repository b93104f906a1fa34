"""The named models of an archive on storage. All functions block.

models/NAME   lists it. The model's own archive is at `get_model_url`, outside this one's prefix.
              That archive has a registration before the model is listed.
"""

from weightcast.archive.objects.ballast import create_with_ballast
from weightcast.archive.objects.bucket import REGISTRATION_PREFIX, ROOT_PREFIX, Bucket
from weightcast.archive.objects.claims import register_cluster
from weightcast.archive.objects.log import LOG_PREFIX
from weightcast.config import MODELS_DIRECTORY_NAME, get_model_url, is_model_name
from weightcast.errors import ConfigurationError, ModelNotFoundError


def register_model(archive_url: str, model: str, cluster_id: str) -> None:
    """List the model for later clusters, and let `cluster_id` claim its archive. Idempotent."""
    root, name = Bucket(archive_url), f"{MODELS_DIRECTORY_NAME}/{model}"
    if root.read_object(name) is not None:
        _check_model_archive(root, model)
    bucket = Bucket(get_model_url(archive_url, model))
    bucket.create_directory()
    register_cluster(bucket, cluster_id)
    create_with_ballast(root, name, b"1")


def check_model_archives(root: Bucket) -> None:
    """Raise ConfigurationError if the archive of a listed model is missing."""
    for model in list_archived_models(root):
        _check_model_archive(root, model)


def _check_model_archive(root: Bucket, model: str) -> None:
    bucket = Bucket(get_model_url(root.url, model))
    if bucket.is_missing_directory() or not any(
        map(bucket.list_objects, (REGISTRATION_PREFIX, LOG_PREFIX))
    ):
        raise ConfigurationError(
            f"the archive lists model {model!r}, but {bucket.url} has none of its objects: put "
            f"them back. To give the model up, delete {ROOT_PREFIX}{MODELS_DIRECTORY_NAME}/{model} "
            f"in {root.url}, and create a new cluster with `weightcast init --next-version`"
        )


def list_archived_models(bucket: Bucket) -> list[str]:
    return sorted(filter(is_model_name, bucket.list_objects(MODELS_DIRECTORY_NAME)))


def require_archived_model(bucket: Bucket, model: str) -> None:
    if bucket.read_object(f"{MODELS_DIRECTORY_NAME}/{model}") is None:
        raise ModelNotFoundError(f"the archive {bucket.url} has no model {model!r}")
