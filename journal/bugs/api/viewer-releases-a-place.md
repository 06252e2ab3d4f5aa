# A viewer could release the place of a client with the operator's token

**How it showed.** A viewer asked for `/leave` under that client's name, or for `/reports` with a high `after`. After a wipe, the client never got the windows that it lacked. Enough made-up names did the same, with no need to know the name.

**Found by.** An independent check, by reading. An independent tester of the clients did it with 800 requests.

**Cause.** [Places](../store/slow-client-loses-windows.md) were kept by name alone, though a viewer's token is meant only to read.

**Fix.** A name belongs to the role that gave it. When there are too many places, the viewers' go first.

**Test.** `tests/serve/test_places.py`: `test_a_viewer_cannot_release_or_move_the_place_of_a_client_with_the_operators_token`, `test_nor_crowd_it_out_with_made_up_names`.

**Cost.** In `clients.cursor`, a viewer's name begins with `viewer:`. A place that an earlier version noted counts as an operator's, so a viewer's old one lapses only after its hour. So does that of a client that changes its role. A wipe in that hour repeats windows.

**Tried and failed.** Viewers have one token, so nothing tells them apart: one that knows another's name can still speak for it.
To refuse a new name would let one viewer shut out every console. To fold the places that go into one floor would let a poller that makes up names hold that floor for ever.

**Later.** Made-up names could still crowd out a client of their own role. A place that must make room now goes into a pool, one for each query and each ten minutes in which its clients were last heard.
A pool holds its earliest place, and lapses an hour after its last client was heard. So there are seven at most for a query, and none is held for ever: `test_nor_do_made_up_names_crowd_out_a_client_of_their_own_role`, `test_made_up_names_take_only_so_much_room`.
A pooled client can no longer move or release its old place, so a wipe within 70 minutes repeats windows.

**Since then.** `ac33b7f0` replaced readers' places and cursors by [stand-ins](../../decisions/stand-ins.md). `test_cursors.py` and `test_places.py` went with them.
