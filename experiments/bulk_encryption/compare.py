"""Reads streams that are encrypted with AES-256-GCM in messages of 1 MiB, instead of with TLS.

    PYTHONPATH=benchmarks python experiments/bulk_encryption/compare.py --stream-counts 1 3 8

Compare it with benchmarks/tls_limit.py, whose options it takes. It is several times as fast, but a
record layer of our own is not the TLS that operators require. See journal/dense-path.md.

The TLS connection delivers a secret. Each message has its own key, derived from that and its
number, so no nonce is needed, and a message that is replayed or reordered fails.
"""

import itertools
import os
import socket

import tls_limit
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from weightcast.config import MIB
from weightcast.transport.bulk import receive_exactly

NONCE, SECRET_SIZE, TAG_SIZE = bytes(12), 32, 16


def generate_ciphers(secret):
    for number in itertools.count():
        yield AESGCM(blake3(number.to_bytes(8, "little"), key=secret).digest())


def send_stream(listener, tls, size_mib):
    with tls.server_context.wrap_socket(listener.accept()[0], server_side=True) as connection:
        content, secret = bytes(MIB), connection.recv(SECRET_SIZE)
        with socket.socket(fileno=connection.detach()) as tcp_socket:
            for cipher in itertools.islice(generate_ciphers(secret), size_mib):
                tcp_socket.sendall(cipher.encrypt(NONCE, content, None))


def receive_stream(connection, size_mib):
    connection.sendall(secret := os.urandom(SECRET_SIZE))
    with socket.socket(fileno=connection.detach()) as tcp_socket:
        ciphertext = memoryview(bytearray(MIB + TAG_SIZE))
        for cipher in itertools.islice(generate_ciphers(secret), size_mib):
            receive_exactly(tcp_socket, ciphertext)
            cipher.decrypt(NONCE, ciphertext, None)


if __name__ == "__main__":
    tls_limit.send_stream, tls_limit.receive_stream = send_stream, receive_stream
    tls_limit.main()
