# Bugs: the console

| entry | what went wrong | what the fix cost |
|---|---|---|
| [calm-peaks-and-order](calm-peaks-and-order.md) | The console said calm without knowing it, hid peaks, and put dead floods first | None. |
| [calm-time-and-first-draft](calm-time-and-first-draft.md) | The console denied an alarm that had been open, and a draft overwrote a colleague's rule | None. |
| [failed-fetch-outlives-its-cause](failed-fetch-outlives-its-cause.md) | "It cannot be reached" stood beside a full chart | None. |
| [held-up-read-freezes-a-page](held-up-read-freezes-a-page.md) | One read that was held up froze a station's page for minutes | A slow page asks more often. |
| [history-contradicts-its-card](history-contradicts-its-card.md) | An open History did not follow its alarm | One request for each such event. |
| [hung-plan-freezes-the-window](hung-plan-freezes-the-window.md) | A plan that hung left an old window on show as the newest | None. |
| [layers-share-a-name](layers-share-a-name.md) | Two files with no ASCII letter in their names became one layer | Adding such a file again after the upgrade makes a second layer, once. |
| [local-standbys-have-no-emulator](local-standbys-have-no-emulator.md) | Under `standby local`, two of three bases refused the emulator's controls | None. |
| [new-alarm-overwrites-a-colleagues](new-alarm-overwrites-a-colleagues.md) | The form for a new alarm overwrote a colleague's rule | None. |
| [one-severity-never-asks-again](one-severity-never-asks-again.md) | The form did not say that its alarm has one severity | None. |
| [page-stays-signed-out](page-stays-signed-out.md) | A page stayed out of date after a restart of the base | None. |
| [paused-alarm-passes-for-calm](paused-alarm-passes-for-calm.md) | The console was green while an alarm's query was paused | The rule of a dropped query must be removed for the tiles to be green. |
| [phone-hides-an-incomplete-picture](phone-hides-an-incomplete-picture.md) | A phone's first screen did not say that nodes were cut off | One line of the screen. |
| [pinned-window-misses-its-revision](pinned-window-misses-its-revision.md) | A pinned window missed its revision | None. |
| [search-acknowledges-other-places](search-acknowledges-other-places.md) | Acknowledge all took places that were not searched for | `Mill` no longer finds `Upper Mill`, if a station is called Mill. |
| [search-with-more-words-finds-other-places](search-with-more-words-finds-other-places.md) | A search for `catchment A warning` found every catchment | None. |
| [short-pause-is-misreported](short-pause-is-misreported.md) | A short pause left no gap, and was said to go on | None. |
| [stale-page-acts-unseen](stale-page-acts-unseen.md) | A page's act covered what it had never shown | An operator's act on alarms may now hold 1 MiB, so that 5,000 still fit. |
| [green-beside-unreachable-nodes](green-beside-unreachable-nodes.md) | The tiles stayed green beside a list of unreachable nodes | A dead node keeps two tiles from green until it is retired. |
| [battery-list-goes-by-power](battery-list-goes-by-power.md) | The list of days left missed the nodes that ran out first | None. |
