"""Environment variables as secret stores and editors write them."""

import errno
import fcntl
import os

import pytest

from weightcast.config import ClusterConfig, TlsConfig, load_config
from weightcast.errors import ConfigurationError
from weightcast.system.directories import lock_directory


@pytest.mark.parametrize("suffix", ["\n", "\r\n", " "])
def test_surrounding_whitespace_is_removed_from_every_variable(monkeypatch, suffix):
    values = {"ORIGINS": "host:1", "FLEET_TOKEN": "f" * 16, "PUBLISH_TOKEN": "p" * 16}
    values |= {"API_KEY": "a" * 16, "TLS_CA_FILE": "ca.pem", "TLS_KEY_FILE": ""}
    for name, value in values.items():
        monkeypatch.setenv(f"WEIGHTCAST_{name}", f" {value}{suffix}")

    expected = ClusterConfig(("host:1",), "f" * 16, "p" * 16, "a" * 16, TlsConfig("ca.pem"))
    assert load_config() == expected
    assert load_config(api_key="b" * 16 + suffix).api_key == "b" * 16


def test_api_key_that_no_header_can_carry_is_refused():
    config = load_config((), api_key="a" * 64 + "\n" + "a" * 24)  # `openssl rand -base64 64`
    with pytest.raises(ConfigurationError, match="WEIGHTCAST_API_KEY contains a line break"):
        config.require_secret("api_key")


@pytest.mark.parametrize("origins", ["a:1 b:1", "a:1\nb:1"])
def test_origins_without_commas_are_refused(origins):
    with pytest.raises(ConfigurationError, match="is not HOST:PORT"):
        load_config(origins)


def test_file_system_without_flock_is_named(tmp_path, monkeypatch):
    def refuse_lock(descriptor, operation):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))

    monkeypatch.setattr(fcntl, "flock", refuse_lock)
    with pytest.raises(ConfigurationError, match=f"{tmp_path} cannot be locked with flock"):
        lock_directory(tmp_path)
