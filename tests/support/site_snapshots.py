"""Takes a deployment's folder back."""

from tests.support.copies import lose_every_copy


def snapshot_of(site):
    return {path: path.read_bytes() for path in site.iterdir() if path.is_file()}


def go_back(site, snapshot):
    lose_every_copy(site)
    for path, data in snapshot.items():
        path.write_bytes(data)
