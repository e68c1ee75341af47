"""What a controller finds in its data folder may be a copy that is not yet on the disk."""

import os

from timeweave.control.storage.disk import exclusive


def test_all_that_a_controller_finds_is_synced_before_it_is_used(tmp_path, monkeypatch):
    data, synced = tmp_path / "data", set()
    (data / "blobs").mkdir(parents=True)
    files = data / "store.sqlite", data / "blobs/schedule"
    for file in files:
        file.write_bytes(b"copied")
    os.mkfifo(data / "pipe")
    (data / "dangling").symlink_to("nowhere")
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    with exclusive(data):
        assert synced >= {it.stat().st_ino for it in (*files, data / "blobs", data, tmp_path)}
