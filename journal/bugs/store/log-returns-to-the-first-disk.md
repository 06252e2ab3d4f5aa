# With its disk unmounted, the commit log was made again on the first disk

**How it showed.** `--commit-log /mnt/second/site.commits`, and a boot at which that disk did not mount. The base found an empty folder, took the log for lost, and rebuilt it there.
Both copies were then on one disk, and all that it said was that it had rebuilt one.

**Found by.** An independent check.

**Cause.** Nothing recorded that the log belonged on another disk.

**Fix.** `base.commits.mount` holds the mount point under which the log was last seen. While that is no mount point, a start is refused, and a running base commits nothing.
A device's number would not do, as it changes between boots. Nor would "not on the store's disk": with the store on `/data`, the log would have gone to the root disk.
Nor would refusing whenever the log's folder is empty: a disk that has been replaced should just be filled again. The unit has `RequiresMountsFor=` for both, and `--commit-log` warns if they are one.

**Test.** `tests/service/test_folder.py::test_no_second_copy_is_made_under_an_empty_mount_point`, in which a renamed folder stands for the disk

**Cost.** A deployment that is moved to a machine with one disk must have its link deleted. An older folder gets the note at its first start with the disk mounted.
