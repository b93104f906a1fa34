"""Blocks of sessions, for tests of an origin's store and file."""

from weightcast.sessions.file import SessionFile
from weightcast.sessions.messages import BlockHeader, SessionBlock, SessionKind
from weightcast.sessions.store import SessionStore, encode_bitmap


def create_block(
    block_id, created=1, deleted=0, version=7, kind=SessionKind.TRAINING, start_seconds=0.0
):
    header = BlockHeader(block_id, b"key", kind, version, "digest", start_seconds, 20.0)
    return SessionBlock(header, encode_bitmap(created), encode_bitmap(deleted))


def load_store(directory):
    store, file = SessionStore(), SessionFile(directory)
    file.load_blocks(store, 900)
    file.close()
    return store
