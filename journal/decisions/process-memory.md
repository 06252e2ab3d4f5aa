# A thousand processes in 4 GiB

**Problem.** A node's process cost 4.4 MiB (proportional set size, 3,986 MiB for 900), though the node
keeps under 8 KB. The rest is pages of the forking parent that Python writes to, and so copies.

**Tried**, on 200 nodes near the end of a storm run, in KiB a node:

| change | result | kept |
|---|---|---|
| drop the flash file's pages after the boot has read them all | 4,074 | yes |
| and use the cipher once before forking: OpenSSL sets itself up at first use | 3,604 | yes |
| and fill the gaps in Python's allocator, or in malloc's, so that new objects go to new pages | 3,742; 3,667 | no |
| or `PYTHONMALLOC=malloc`; or `-S -OO`; or no garbage collector | 4,285; 3,687; 3,589 | no |
| or fork in a tight loop, and write the pid files afterwards | 3,387 | yes |
| and run four nodes against each other before forking | 3,275 | no: too much scaffolding for 3% |

An earlier attempt booted a throwaway node before forking, and gained only 2%: it never sent a frame.
Now its timer is fired until it has.

**Result.** 1,000 nodes with their host, the base and the medium take 3,628 MiB, and 3,924 MiB after a
run in which half of them suffered outages. What remains is presumably reference counts, which Python
3.11 writes even in code and constants.
