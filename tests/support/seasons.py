"""A new season, as an owner enters it in the folder of a base in this process."""

from datetime import timedelta

from meshjoin.service.folder import CONFIG_NAME, Folder
from tests.support.sites import life_of


def commission(site, at_s):
    config = Folder.open(site).config
    later = config.model_copy(update={"commissioned": config.start + timedelta(seconds=at_s)})
    (site / CONFIG_NAME).write_text(later.as_toml())


def next_start_ms(site, at_s):
    with life_of(site, at_s) as life, life.base.store.transaction(life.now_ms):
        return life.base.catalog.owing[0].next_start_ms
