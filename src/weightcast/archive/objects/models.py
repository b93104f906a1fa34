"""The named models of an archive on storage. All functions block.

models/NAME   lists it. The model's own archive is at `get_model_url`, outside this one's prefix.
"""

from weightcast.archive.objects.ballast import create_with_ballast
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.claims import register_cluster
from weightcast.config import MODELS_DIRECTORY_NAME, get_model_url, is_model_name
from weightcast.errors import ModelNotFoundError


def register_model(archive_url: str, model: str, cluster_id: str) -> None:
    """List the model for later clusters, and let `cluster_id` claim its archive. Idempotent."""
    create_with_ballast(Bucket(archive_url), f"{MODELS_DIRECTORY_NAME}/{model}", b"1")
    bucket = Bucket(get_model_url(archive_url, model))
    bucket.create_directory()
    register_cluster(bucket, cluster_id)


def list_archived_models(bucket: Bucket) -> list[str]:
    return sorted(filter(is_model_name, bucket.list_objects(MODELS_DIRECTORY_NAME)))


def require_archived_model(bucket: Bucket, model: str) -> None:
    if bucket.read_object(f"{MODELS_DIRECTORY_NAME}/{model}") is None:
        raise ModelNotFoundError(f"the archive {bucket.url} has no model {model!r}")
