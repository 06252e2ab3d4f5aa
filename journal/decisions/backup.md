# A backup is one checked file of the whole folder

**The problem.** The documented backup was a line of Python that copied the store. In a new folder `--resume` said that it held no run, since the key, the tokens, the log and the scenario were not in it.
With the store missing, it made an empty one, copied that, and exited with 0.

**The form.** A folder of files can be half copied without showing it. A tar has no checksums of its own, and can be cut between members. ZIP has a checksum for each member and its directory at the end, and anyone can open it.
A list inside names the members, for a flipped bit in the directory can rename or hide one. The test flips some 270 bits, one at a time: each copy is refused or gives the same files. It found one that came out as a bare "Invalid argument".

**One moment.** SQLite gives the store in one read transaction. But a run's folder also holds the emulated world.

| choice | |
|---|---|
| copy the store, then the flash, then the log | resumes, but the log then says that readings were saved which the flash lacks, and the store looks rolled back. Worked through, not built |
| copy the log first, and wind each flash back by its history | needs nothing of the run, but that history is ten minutes of mesh time: 0.6 s at the highest useful speed. Not built |
| **the medium stands still while the flash is copied** | what comes back is what a kill leaves, which is tested already |

The medium need not wait for its processes: whatever they still do could as well have come just before a kill. The store's transaction begins in the standstill and the log's length is noted then, so both are copied afterwards, and the pause does not grow with the season.
The two sides talk through locks on files that exist anyway. A request file would need room, and would outlive a backup that is killed.

**The commit log** is not copied, since the store holds the same. But a stopped base's store may be an old copy while its log is not, and a backup of that would have lacked confirmed commits without a word. So the later of the two is read, and the other if that proves damaged. Recovering the folder first would have been simpler, but it upgrades, and a backup must not.

| on a machine loaded to twice its cores | real time | CPU |
|---|---|---|
| a backup of `tarrow` as it ran, with 900 nodes: 18 MB, three times | 4.7 to 5.4 s | 3.6 to 4.6 s |
| its restore | 8.6 s | 4.0 s |
| to copy and check a made-up store of a million reports, 223 MB | 5.5 s | 5.5 s |

The three backups caused no outage. The last was restored into another folder and resumed for 48 minutes of mesh time, and `verify` found every promise kept, over 4,138 windows.

**Cost.** A backup that is frozen while it copies the flash holds the emulator's clock until it goes on or ends. A deployment is never paused. Every backup is full: there is no incremental form, and no schedule but cron.
