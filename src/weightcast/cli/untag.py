"""`weightcast untag`."""

from typing import Annotated

import typer

from weightcast.cli.options import MajorityTimeoutOption, ModelOption, OriginsOption
from weightcast.cli.output import print_result
from weightcast.config import DEFAULT_MODEL


def run_untag(
    name: Annotated[str, typer.Argument(help="The tag.")],
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
    timeout_seconds: MajorityTimeoutOption = 30.0,
) -> None:
    """Remove a tag. The archive may then drop its version."""
    from weightcast.publisher.tags import remove_tag

    remove_tag(name, model=model, timeout_seconds=timeout_seconds, origins=origins)
    print_result(f"removed the tag {name}")
