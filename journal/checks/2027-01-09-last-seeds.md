# Fresh seeds after the last mends to the radio

Each seed ran once. The machine was busy, so they are far fewer than the 600 small and 30 hard ones that were wanted.
The code was `887144f5` with the mends for [returning districts](../bugs/lateness/cloudburst-jams-a-narrow-mesh.md#two-windows-were-still-late) and [wiped nodes](../bugs/lateness/wiped-node-returns-unnoticed.md), except in the first row.

| seeds | finished | late | otherwise failed |
|---|---|---|---|
| `--gateways --odd`, from 9500000 and 9500020, on `74134a38` | 16 | 0 | 0 |
| `--gateways --odd`, from 9500100 | 24 | 0 | 9500112 |
| `--gateways`, from 9501000; half have rolling joins | 14 | 0 | 0 |
| plain, from 9502000; half have rolling joins | 21 | 0 | 0 |
| `--hard`, from 9500000 | 6 | 9500046 | 0 |

None had a false or a repeated row. Whichever small seeds were under way at the end were stopped, and so were the hard seeds 9500006, 9500027 and 9500052.
9500006 had also been stopped on `74134a38`, after over nine minutes of processor time. A slow trial may be a jammed one, so one in six may be too kind.

**9500046** has a mast, patchy links, bursts and five rolling joins. 65 window ends are late, revisions take over 600 s, and some rows had not been caught up when the run ended. The windows name those sources.
It was [traced later](../bugs/lateness/trial-9500046.md), and counts under `late-in-large-trials`.

**9500112** is the swarm's own mistake. It says that an alarm was not cleared. But one gauge's only reading in one of the two windows was NULL, which [keeps an alarm unknown](../../docs/alarms.md#what-raises-and-clears-one), and it cleared a window later.
`AlarmTrial._lapsed` knows no such lapse. It was left as it is.
