# A page at the printed address outlasts a restart, as a viewer

**Problem.** The printed address holds a temporary token, since anybody may take the port once the run has stopped. So a wall display that was opened there stayed old after `--resume`.

| option | verdict |
|---|---|
| keep the temporary token across a resumption | no. Whoever took the port meanwhile has heard it |
| print a lasting token | no. It would lie in terminals and in the browser's history for good |
| **an operator's page fetches a key, holds it only in memory, and proves it to the next base** | chosen. The proof only reads, and ends with that run. The key itself is no token |

Whoever holds an operator's temporary token can now gain lasting read access. An operator could already add a receiver. A viewer or a named user gets no key, so a viewer's page that has been reloaded must still sign in.
