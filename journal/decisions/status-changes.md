# A console is sent only the nodes that have changed

**The problem.** `/status` has a line for each node: 157 KB at 900 nodes, and 1.7 MB at 10,000. Every console asked for all of it every one to four seconds.

| option | verdict |
|---|---|
| hashes of blocks of nodes | not built. A round's changes are spread over all blocks |
| each API process compares its own answers | not built. A browser's requests reach any process, of any base |
| the base's process cuts the answer for each client | built first, and wrong: API processes share one answer among all clients, so the request never got there. It would also have cost the base's interpreter for each client |
| **the base stamps each line when it changes, and the API process cuts the shared answer** | chosen |

**Measured** on tarrow, polled every second from 600 to 1,200 s: 5.1 KB for each poll, against 157 KB. To take a new answer of 9,900 nodes apart costs an API process 51 ms, once for all its clients.

**Stamps alone gained nothing.** On a mesh of 20, every line changed between any two polls 7 s apart, since the drain was divided by the time up to that very moment. Batteries are charged by rounds, so they are now read as of the round's start.

**Left.** The base's process still describes every node once a second while anybody asks. `/queries` and `/matches` are still sent whole. It has not been timed with 200 consoles.
