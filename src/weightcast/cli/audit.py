"""`weightcast audit`"""

from pathlib import Path
from typing import Annotated

import typer

from weightcast.cli.options import ArchiveUrlOption, JsonOption, ModelOption, OriginsOption
from weightcast.cli.output import print_diagnostic, print_result
from weightcast.cli.progress import run_with_progress
from weightcast.config import DEFAULT_MODEL
from weightcast.system.diagnostics import escape_unprintable


def _name_model(model: str | None) -> str:
    return "" if model in (None, DEFAULT_MODEL) else f"model {model}: "


def run_audit(
    file: Annotated[
        Path,
        typer.Argument(
            help='JSON Lines of {"request": ..., "response": ...}; may be gzip; - is stdin.'
        ),
    ],
    process_count: Annotated[
        int | None, typer.Option(min=1, max=1024, help="Default: up to one per core.")
    ] = None,
    logprob_tolerance: Annotated[
        float, typer.Option(min=0, max=1e6, help="The largest accepted difference in a logprob.")
    ] = 1e-4,
    external_logprob_tolerance: Annotated[
        float,
        typer.Option(
            min=0, max=1e6, help="External servers: the accepted mean difference in a long output."
        ),
    ] = 0.05,
    scratch_directory: Annotated[
        Path | None,
        typer.Option(
            exists=True,
            file_okay=False,
            help="Holds one version at a time. Default: /dev/shm if it has space, else $TMPDIR.",
        ),
    ] = None,
    json_output: JsonOption = False,
    origins: OriginsOption = None,
    archive_url: ArchiveUrlOption = None,
    model: ModelOption = DEFAULT_MODEL,
) -> None:
    """Recompute recorded outputs from the archived weights of the versions that they claim.

    Each record names its model. --model is that of the records that name none.

    Of an external server's output, only the logprobs are compared, within a tolerance.

    Exit status: 0 if every record is verified. Otherwise 1 if an output differs, 2 if a record
    cannot be checked or none has an output, 3 if some version's weights are no longer archived,
    5 if an external server's output is only within the tolerance,
    and 4 if the only unverified records are refusals and aborts without tokens.
    """
    import msgspec

    from weightcast.audit.auditor import audit_file
    from weightcast.audit.report import INVALID_EXIT_STATUS
    from weightcast.cli.main import describe_error
    from weightcast.config import load_config

    try:
        report = run_with_progress(
            "Auditing",
            lambda on_progress: audit_file(
                file,
                load_config(origins, model=model),
                archive_url=archive_url,
                process_count=process_count,
                logprob_tolerance=logprob_tolerance,
                external_logprob_tolerance=external_logprob_tolerance,
                scratch_directory=scratch_directory,
                on_progress=on_progress,
            ),
        )
    except Exception as error:  # Status 1 would report a wrong output.
        print_diagnostic(f"weightcast audit: error: {describe_error(error)}")
        raise typer.Exit(INVALID_EXIT_STATUS) from error
    for finding in report.findings:
        version = (
            ""
            if finding.version is None
            else f" ({_name_model(finding.model)}version {finding.version})"
        )
        location = f"{file}:{finding.line_number}"
        line = f"{location}: {finding.outcome}{version}: {finding.message}"
        print_diagnostic(escape_unprintable(line))
    for name, numbers in report.unavailable_versions_by_model.items():
        versions = _name_model(name) + ", ".join(map(str, numbers))
        print_diagnostic(f"the weights of these versions are no longer archived: {versions}")
    print_result(msgspec.json.encode(report).decode() if json_output else report.format_summary())
    raise typer.Exit(report.exit_status)
