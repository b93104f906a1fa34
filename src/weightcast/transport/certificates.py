"""A private certificate authority, and the servers' certificates that it signs."""

import contextlib
import ipaddress
import os
import re
import tempfile
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from weightcast.config import KIB, TlsConfig
from weightcast.errors import ConfigurationError, LimitExceededError

AUTHORITY_VALIDITY_DAYS = 7300
MAX_HOST_LIST_BYTES = 64 * KIB  # OpenSSL refuses a chain of more than 100 KiB.
_HOST_NAME = re.compile(r"(\*\.[\w-]+\.)?[\w-]+(\.[\w-]+)*", re.ASCII)
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)

_Identity = tuple[x509.Certificate, ec.EllipticCurvePrivateKey]


def create_certificates(
    directory: Path, hosts: Sequence[str], name: str, validity_days: int
) -> TlsConfig:
    """Write NAME.pem and NAME.key, and first ca.pem and ca.key unless either exists.

    The certificate keeps the host names of the NAME.pem that it replaces.
    """
    if name == "ca" or not re.fullmatch(r"\w[\w.-]{0,63}", name, re.ASCII):
        raise ConfigurationError(f"{name=} is not a file name of 1 to 64 characters other than ca")
    names = [*_read_host_names(directory / f"{name}.pem"), *map(_parse_host, hosts)]
    names = list(dict.fromkeys(names))
    if sum(len(str(item.value)) + 2 for item in names) > MAX_HOST_LIST_BYTES:
        raise LimitExceededError(
            f"{len(hosts)} host names exceed {MAX_HOST_LIST_BYTES} bytes, with those that "
            f"{name}.pem already has: use a wildcard, or several certificates with --name"
        )
    alternative_names = x509.SubjectAlternativeName(names)
    directory.mkdir(parents=True, exist_ok=True)
    if not any(os.path.lexists(directory / file_name) for file_name in ("ca.pem", "ca.key")):
        _write_identity(directory, "ca", AUTHORITY_VALIDITY_DAYS, None, _AUTHORITY_KEY_USAGE)
    usage = x509.ExtendedKeyUsage([x509.oid.ExtendedKeyUsageOID.SERVER_AUTH])
    authority = _load_authority(directory)
    _write_identity(directory, name, validity_days, authority, alternative_names, usage)
    return TlsConfig(*(str(directory / item) for item in ("ca.pem", f"{name}.pem", f"{name}.key")))


def _read_host_names(path: Path) -> list[x509.GeneralName]:
    try:
        extensions = x509.load_pem_x509_certificate(path.read_bytes()).extensions
        return list(extensions.get_extension_for_class(x509.SubjectAlternativeName).value)
    except (FileNotFoundError, ValueError, x509.ExtensionNotFound):
        return []


def _parse_host(host: str) -> x509.GeneralName:
    with contextlib.suppress(ValueError):
        return x509.IPAddress(ipaddress.ip_address(host.strip("[]")))
    if not _HOST_NAME.fullmatch(host):
        raise ConfigurationError(
            f"{host=} is not an IP address, a host name without a port, or *.DOMAIN.TLD"
        )
    return x509.DNSName(host)


def _load_authority(directory: Path) -> _Identity:
    try:
        certificate = x509.load_pem_x509_certificate((directory / "ca.pem").read_bytes())
        key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), None)
    except (OSError, ValueError, TypeError) as error:
        raise ConfigurationError(f"cannot load the authority in {directory}: {error}") from error
    is_pair = key.public_key() == certificate.public_key()
    if not (is_pair and isinstance(key, ec.EllipticCurvePrivateKey)):
        raise ConfigurationError(f"{directory}/ca.key is not the elliptic-curve key of ca.pem")
    return certificate, key


def _write_identity(
    directory: Path,
    name: str,
    validity_days: int,
    authority: _Identity | None,
    *extensions: x509.ExtensionType,
) -> None:
    """Without `authority`, the certificate is a self-signed authority."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    # No common name, which OpenSSL would accept as a host name.
    subject = x509.Name.from_rfc4514_string(f"OU={name},O=weightcast")
    issuer, issuer_key = (authority[0].subject, authority[1]) if authority else (subject, key)
    builder = x509.CertificateBuilder(
        issuer,
        subject,
        key.public_key(),
        x509.random_serial_number(),
    )
    builder = (
        builder.not_valid_before(now - timedelta(days=1))  # For hosts whose clocks are behind.
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(x509.BasicConstraints(authority is None, None), critical=True)
    )
    for extension in (
        *extensions,
        x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
    ):
        builder = builder.add_extension(extension, critical=isinstance(extension, x509.KeyUsage))
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    encoded_key = key.private_bytes(encoding, key_format, serialization.NoEncryption())
    encoded_certificate = builder.sign(issuer_key, hashes.SHA256()).public_bytes(encoding)
    files = {f"{name}.key": (encoded_key, 0o600), f"{name}.pem": (encoded_certificate, 0o644)}
    # Both are written before either is renamed, so a full disk leaves no half of a pair.
    with tempfile.TemporaryDirectory(dir=directory) as staging_directory:
        for file_name, (content, mode) in files.items():
            (path := Path(staging_directory, file_name)).write_bytes(content)
            path.chmod(mode)
        for file_name in files:
            os.replace(Path(staging_directory, file_name), directory / file_name)
