# A trial of the guide, and of programs written for `cdc81c10`

## The guide

The aim was that a deployment is installed, given a rule and heard from in fifteen minutes, with only [the guide](../../docs/guide.md).
A script played its steps 1 to 4 as they are printed, in a fresh clone and a fresh virtual environment, with pip's own cache off and the packages on a nearby mirror.
So the times leave out reading, typing and a slow download, and the trial cannot show what a newcomer would misread. The machine was overloaded throughout.

| seconds from the start, until | before the rename | at `7565bfd1` |
|---|---|---|
| it is installed | 56 | 53 |
| the gateway has connected | 74 | 74 |
| a webhook on loopback has taken its test | 77 | 78 |
| the rule is set | 80 | 81 |
| the webhook has that rule's first alarm | 204 | 201 |

Most of the last two minutes is the mesh's warm-up. In the first trial, the guide's later commands were run too, but for loading tables and maps.
Mail, systemd and the console were not tried.

| found | now |
|---|---|
| A reader with no mail account could not be heard from at all | The guide has a webhook of eight lines |
| "Your own network" made a second deployment in the first one's folder, and on its ports | It has its own folder, and says to stop the first |
| It enabled only one of the two systemd units | It enables both |
| `alarm withdraw` refuses an alarm that is not unknown, and `alarm try` needs the archive's first fetch | The guide says so |

## Programs written for `cdc81c10`

76 commands and programs from that release's pages were run against `7565bfd1`, on 24 nodes: the quick start, queries, alarms, exports, faults, backup and restore, a deployment with its users and fleet, an import, a new sensor type and the swarm.
Among them were that release's own client and commands against today's base, and a trial that it had saved.
75 succeeded. The other was `alarm remove` with alarms open, which that release refuses too.

The two releases' interfaces were also compared by machine: commands and options, the client's signatures, OpenAPI's routes, parameters and fields, the keys of 23 answers, metrics, and the columns of exports and of a run's files.
All that has gone is `GET /leave`, `lost=`, `wait=`, `query watch --reader` and the client's `reader`, which moves `certificates` up a place. The changelog has a step for each.

Standbys, MQTT, HTTPS, a cluster and a gateway of one's own were not tried. `tests/upgrade/` covers stored data.

The first run found that the rename had broken every trial of the swarm, which had been fixed meanwhile. `tests/test_manual.py` now checks that each command in the manual exists, with its options.

## How the manual was shortened

Words came from facts that stood on several pages, from what `--help`, `/openapi.json` and docstrings already say, and from figures of designs that have been replaced.
Ten of the cookbook's eighteen queries moved to `examples/queries.sql`, where they are still tested.
The gateway's protocol was left as it was, since all of it is a format.

Cutting to a budget made some sentences cryptic, and dropped details that numbered promises cite. Those that a second reading and [that list](../../docs/promise-list.md) showed were put back.
