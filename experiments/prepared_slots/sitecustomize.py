"""Makes each agent copy its newest version into a spare slot, and patch that copy in place.

    PYTHONPATH=experiments/prepared_slots python benchmarks/consecutive_updates.py \\
        --output result.json --counts 0 0 8 0 --max-resident-versions 4

It moves the copy out of a sparse update, but BLAKE3 must still read every byte afterward. So it
shortens only a saturated host's update, and costs more CPU time in all. See journal/pacing.md.
"""

import sys
import threading
import time
import weakref

POLL_SECONDS = 0.25


def install_preparation():
    from weightcast.agent.slot_pool import SlotPool
    from weightcast.agent.updater import Updater
    from weightcast.codec.base_ranges import copy_bytes
    from weightcast.config import MIB
    from weightcast.format.version_data import VersionData
    from weightcast.store.content import ContentStore

    step_size = 4 * MIB
    copied_update_ids = weakref.WeakKeyDictionary()  # By the first file of a prepared slot.
    lock, pools = threading.Lock(), []
    activate, acquire_slot = Updater._activate, SlotPool.acquire_slot
    rebuild_chunk = ContentStore.rebuild_chunk

    def prepare_slot(updater, data, version):
        (pool,), pacer = set(pools), updater._node.pacer
        while not (
            pool.has_spare_slot
            and (slot := pool._select_slot(data.manifest)).has_files(data.manifest)
        ):
            if updater._host.current_version != version:
                return
            time.sleep(POLL_SECONDS)
        files = [slot._files[spec] for spec in data.manifest.files]
        slot.committed_update_id = ""
        copied_update_ids.pop(files[0], None)
        for file, source in zip(files, data.files, strict=True):
            for offset in range(0, file.size, step_size):
                pacer.wait_for_unused_budget()
                output = file.get_range(offset, step_size)
                with lock:
                    if slot not in pool._spare_slots or updater._host.current_version != version:
                        return
                    copy_bytes(output, source.get_range(offset, step_size))
        copied_update_ids[files[0]] = data.update_id
        print(f"prepared a slot: {version=}", file=sys.stderr, flush=True)

    def activate_and_prepare(updater, entry):
        activate(updater, entry)
        arguments = updater, updater._host.get_data(entry.version), entry.version
        threading.Thread(target=prepare_slot, args=arguments, daemon=True).start()

    async def acquire_prepared_slot(pool, manifest):
        pools.append(pool)
        pool._spare_slots.sort(  # The last of equal slots is selected.
            key=lambda slot: any(
                copied_update_ids.get(file) == manifest.base_update_id
                for file in slot._files.values()
            )
        )
        result = await acquire_slot(pool, manifest)
        with lock:  # The step in progress ends first.
            return result

    def rebuild_in_place(store, index, header, payload):
        files, base = store.data.files, store.base
        if base and base.files is not files and copied_update_ids.get(files[0]) == base.update_id:
            store.base = VersionData(base.manifest, files)
        rebuild_chunk(store, index, header, payload)

    Updater._activate, SlotPool.acquire_slot = activate_and_prepare, acquire_prepared_slot
    ContentStore.rebuild_chunk = rebuild_in_place


if "agent" in sys.orig_argv:
    install_preparation()
