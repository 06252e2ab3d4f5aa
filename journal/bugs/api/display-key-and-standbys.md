# A client gave away the display key, a standby lost what its guard had found, and two lesser faults

**Found by.** Independent checks.

| name | how it showed | cause | fix |
|---|---|---|---|
| client-gives-away-the-display-key | A listener on a stopped base's port asked for the nonce `display`, and the answer opened every later run for reading | The key was the proof of that word, and a client proves any word | The key is the proof of two words, which no client of any release takes for a nonce. Keys that have leaked no longer work |
| standby-hides-who-asked-from-the-audit | The audit log had the standby's address | A standby passed on only the request | It adds a note of the client, signed with the folder's token. A client's own note is ignored |
| standby-drops-an-oversized-body | A large table got 422, and a resumption was carried out without its body | The guard's refusal did not cross the hop | The same note says so, and the active base refuses and audits it |
| unreadable-time-exits-as-a-refusal | `--from yesterday` exited with 1 in four commands | They sent the text, and the API's 409 is a refusal | They share one option, which reads the text first. The API is as it was |
| slow-wire-never-survives-a-table | On a wire of 20 kbit/s, a table of 60 KB ended the session every 7 s, and no change was saved again | One frame of the journal took longer than the 5 s of silence that end a session | A frame that is still coming earns a second for each 250 bytes. Noise earns little, as a damaged frame's bytes count no more. That alone did not mend the first case: TLS shows nothing of a record until it is whole, so frames are also written a kilobyte at a time |

**Tests.** The last of `tests/serve/test_access.py` and of `tests/serve/processes/test_peers.py`, the last two of `tests/gateway/test_sessions.py`, and `tests/cli/test_time_option.py`.

**Cost.** A wall display must be opened once more at the printed address. On a slow wire, orders still wait behind the journal's frames.
