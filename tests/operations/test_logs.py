import asyncio
import json
import logging
import re
import sys
from datetime import datetime
from pathlib import Path

import pytest

import weightcast
from tests.support.http_api import publish_version
from weightcast.system.diagnostics import JsonFormatter, TextFormatter
from weightcast.system.tasks import create_logged_task


def format_record(template, *arguments, exception_info=None):
    record = logging.LogRecord("area", logging.WARNING, "", 0, template, arguments, exception_info)
    (line,) = JsonFormatter().format(record).splitlines()
    return json.loads(line, parse_constant=pytest.fail)


def test_placeholders_become_typed_fields():
    record = format_record("lost 5%%: %s version=%d seconds=%.3f peer=%r", "x", 7, 0.25, "a:1")
    assert datetime.fromisoformat(record.pop("time")).utcoffset().total_seconds() == 0
    assert record.pop("event") == "lost 5%"
    assert record == {
        "level": "warning",
        "logger": "area",
        "message": "lost 5%: x version=7 seconds=0.250 peer='a:1'",
        "version": 7,
        "seconds": 0.25,
        "peer": "a:1",
    }


def test_a_value_cannot_add_a_line_or_replace_a_field():
    text = 'x" version=9\n{"level": "error"}\x1b[2J\udcff'
    record = format_record("refused: error=%s level=%s seconds=%f", text, "debug", float("nan"))
    assert (record["error"], record["level"], record["seconds"]) == (text, "warning", "nan")
    assert "version" not in record


def test_a_traceback_stays_in_its_record():
    try:
        raise ValueError("cause")
    except ValueError:
        record = format_record("failed at 100%", exception_info=sys.exc_info())
    assert record["event"] == "failed at 100%"
    assert record["exception"].endswith("ValueError: cause")


def test_servers_write_json_lines_without_secrets(start_cluster):
    environment = {"WEIGHTCAST_LOG_FORMAT": "", "WEIGHTCAST_LOG_LEVEL": "debug"}
    cluster = start_cluster(origin_count=1, agent_count=1, environment=environment)
    publish_version(1)
    cluster.wait_until_serving()
    config, records = cluster.config, {}
    for process in reversed(cluster.processes):
        assert process.terminate() == 0
        log = process.read_log()
        assert not any(s in log for s in (config.fleet_token, config.publish_token, config.api_key))
        records[process.name] = [json.loads(line) for line in log.splitlines()]
    assert all(records.values())
    assert [r["version"] for r in records["agent0"] if r["event"] == "activated"] == [1]


@pytest.mark.parametrize("variable", ["WEIGHTCAST_LOG_LEVEL", "WEIGHTCAST_LOG_FORMAT"])
def test_an_unknown_setting_names_its_variable(start_cluster, variable):
    cluster = start_cluster(origin_count=1, agent_count=0, gateway_count=0, should_initialize=False)
    address = cluster.origins[0].address
    result = cluster.run_command("gateway", "--listen", address, environment={variable: "loud"})
    assert result.returncode == 1
    assert result.stderr.startswith(f"weightcast gateway: error: {variable}='loud' is not one of")


def test_text_log_escapes_terminal_controls():
    record = logging.LogRecord("area", logging.INFO, "", 0, "zone=%s", ("é\x9b2J\u202e",), None)
    assert TextFormatter().format(record) == r"zone=é\x9b2J\u202e"


async def test_failure_of_a_referenced_task_is_logged_at_once(caplog):
    async def fail():
        raise RuntimeError("injected")

    task = create_logged_task(fail())
    await asyncio.wait([task])
    assert "task failed" in caplog.text
    assert "RuntimeError: injected" in caplog.text


def test_every_log_call_starts_with_the_name_of_its_event():
    unnamed_call = re.compile(r'logger\.\w+\(\s*"(\w+=)?%')
    paths = list(Path(weightcast.__file__).parent.rglob("*.py"))
    assert paths and [path.name for path in paths if unnamed_call.search(path.read_text())] == []
