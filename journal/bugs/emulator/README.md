# Bugs: the emulator and its clusters

| entry | what went wrong | what the fix cost |
|---|---|---|
| [broken-disk-on-one-machine-ends-the-run](broken-disk-on-one-machine-ends-the-run.md) | A broken disk on one machine of a cluster ended the whole run | None. |
| [draft-in-a-history-blocks-resume](draft-in-a-history-blocks-resume.md) | A kill while the logs came home left a run that failed at every resumption | None. |
| [empty-machine-is-taken-too-soon](empty-machine-is-taken-too-soon.md) | An empty machine that returned first cost another machine's nodes their logs | A machine at a new address replaces a lost one only if it is named as its replacement. |
| [extra-time-ends-by-the-clock](extra-time-ends-by-the-clock.md) | The extra time after a restore ended though the store had taken nothing back | On a disk that never mends, such a run does not end by itself. |
| [failed-flash-sync-ends-the-run](failed-flash-sync-ends-the-run.md) | A disk that failed to sync on one machine ended the whole run | None. |
| [fast-clock-outruns-the-planner](fast-clock-outruns-the-planner.md) | A fast clock outran the start of the planner | Up to a real second at each boot of a run's base. |
| [force-deletes-foreign-folder](force-deletes-foreign-folder.md) | `--force` deleted folders and files that no run had written | Notes that are kept in a run's folder must be moved out before it can be replaced. |
| [force-deletes-live-run](force-deletes-live-run.md) | `--force` deleted the folder of a run that was still going | None. |
| [fragments-caches-are-not-charged](fragments-caches-are-not-charged.md) | The caches of `Fragments` are charged to no pool, and that is no bug | None. |
| [frozen-machine-deletes-its-logs-on-waking](frozen-machine-deletes-its-logs-on-waking.md) | A machine that was frozen as the run ended deleted its logs when it woke | None. |
| [full-disk-ends-the-run](full-disk-ends-the-run.md) | A full disk ended the whole run, though the base is meant to go on when there is room | Mesh time stands still while the disk is full, and a fault or a storm is confirmed only once there is room. |
| [full-disk-spoils-resume](full-disk-spoils-resume.md) | A full disk or a power cut could leave a run that could not be resumed, or that resumed with its clock set back | One sync for each second of mesh time, so a disk that takes 10 ms over it limits the speed to 100. |
| [idle-machine-turns-a-reboot-into-a-wipe](idle-machine-turns-a-reboot-into-a-wipe.md) | An idle machine turned the reboot of another into a wipe | A spare that has already joined never takes over, so a share whose machine is gone for good stays down until a new address joins. |
| [kill-ends-keep-serving](kill-ends-keep-serving.md) | With `--keep-serving`, the death of the base's process ended the command | The whole store is checked before such a start, which leaves its usual notice there. |
| [killed-run-blames-its-scenario](killed-run-blames-its-scenario.md) | `report` and `trace` said that the scenario of a killed run had moved | None. |
| [logs-deleted-before-they-are-home](logs-deleted-before-they-are-home.md) | A machine of a cluster deleted its nodes' logs before the medium had stored them | One more call to each machine, and a sync for each node, at the end of a run. |
| [machine-at-a-new-address-is-forgotten](machine-at-a-new-address-is-forgotten.md) | A machine that came back at a new address was never used again after its next outage | None. |
| [machines-swap-addresses](machines-swap-addresses.md) | Machines that return at each other's addresses are both wiped | While a share is lost, it starts one actor a second on a free machine, and warns once of each that lacks its logs. |
| [refused-resume-deletes-results](refused-resume-deletes-results.md) | A resume that was refused had already deleted the run's rows | None. |
| [resume-edited-scenario](resume-edited-scenario.md) | Rows that had been published changed when a run was resumed with an edited scenario | A run that an earlier version stopped cannot be resumed by this one. |
| [resume-hangs-on-large-mesh](resume-hangs-on-large-mesh.md) | A resumed run of 900 nodes never started, and Ctrl-C did not end it | Four mostly idle threads in the medium. |
| [resume-spoils-twice](resume-spoils-twice.md) | `--resume` still wiped a node's log again, and a backup after a kill in mid-wipe | A new notice from hosts, and a new kind of entry in `resume.log`. |
| [resume-wipes-logs-left-on-the-cluster](resume-wipes-logs-left-on-the-cluster.md) | Resuming a killed cluster run wiped nodes whose logs were intact on the other machines | The operator must copy the files by hand before such a run can go on. |
| [returned-machine-stands-idle](returned-machine-stands-idle.md) | A share stayed down for good beside a healthy, free machine | None. |
| [run-folder-not-synced](run-folder-not-synced.md) | A power cut could leave a run without its key, its tokens or its final records | Two syncs each time that the MQTT cursor moves, and a dozen at the end of a run. |
| [stop-kills-the-pooled-workers](stop-kills-the-pooled-workers.md) | A stop of its process group lost every log of the pooled emulator | nothing |
| [tests-fill-the-disk](tests-fill-the-disk.md) | The tests kept 25 GB of files, and filled the disk | None. |
| [wipe-repeated-by-next-actor](wipe-repeated-by-next-actor.md) | A new actor repeats a wipe, and takes the readings of the node's next life | One more round trip before such a boot, if the fault was shorter than a call. |
| [compiled-node-crashes-on-a-lost-proxy](compiled-node-crashes-on-a-lost-proxy.md) | A compiled node crashed as it gave its proxy up | None. |
