# What lives on a gateway, and what on the base

## The problem

The base's program held node 0's radio. So a restart of the base was also a restart of the tree's root: children were given up, contexts were lost, and nonces and the
replay filter began afresh. A standby could only have been cold. And no radio could be anywhere but in the base's process.

## Three places to cut

| | the gateway is | for it | against it |
|---|---|---|---|
| below the seal | a packet forwarder, as in LoRaWAN | it holds no key, and its protocol is three messages | a NACK is due two tries, 164 ms, after a wave is; each retry of the link layer would cross the wire twice. Nobody NACKs or polls while the base is down. Two bases would each have a nonce counter and a replay window for one radio |
| above the link layer | that, with the key and retries | it owns the nonces | `Children` reads the link's half-assembled packets, so the cut runs through the NACKs |
| **above `Radio`** | a node with no parent | nothing that the mesh waits for crosses the wire | it holds the key, and whoever builds one needs a node's network stack. They need that for the nodes anyway |

Only the third was built. The first two were judged on paper.

| on the gateway | why |
|---|---|
| acknowledgements, retries, NACKs, polls, answers to solicits, serving the plan's chunks, repeating a flood | each is due within a few frames |
| the key, the nonce counter and the replay filter | one radio has one of each, however many bases there are. The counter starts at random, so it needs neither flash nor a clock |
| the stamp | a frame is fresh for 20 s, and times on the air are sent modulo two minutes. Opened and stamped on arrival, it means the same an hour later |
| each child's context | it unpacks a relative wave and packs it again, so any base can read any message without the one before |
| the buffer | until a base says that it is committed. It is RAM, 256 KiB, and may be lost: the logs are the truth |
| dropping an order over 5 s old, and holding one that is early | a node reads an order's stamp as one of the past |
| the highest epoch, and the query plan | in flash. Nodes obey whoever has the key, so only a gateway can fence a base |

On the base: everything that proves, believes, plans or schedules, and the stamps of floods, which must be one sequence across all gateways.

## What it costs, and gains

`tests/support/wired.py` puts both programs into virtual time, with the real bytes between them. Mean of three seeds for the creeks, and one for `tarrow`. No promise was broken in any.

| days / radio J | in one program | wire of 5 ms each way | 300 ms |
|---|---|---|---|
| `creek` | 580 / 5.6 | 589 / 5.4 | 596 / 5.4 |
| `creek-chaos` | 345 / 26.6 | 328 / 27.8 | 357 / 25.0 |
| `tarrow` | 534 / 193 | 537 / 194 | 532 / 194 |

That is all within the noise of a seed (`creek-chaos` ran from 277 to 366). On `tarrow` the median report came after 8.2, 8.2 and 8.6 s, and the latest after 13.4, 13.6 and 15.6 s.

The base was then killed for 10 s, 17 times, on `creek`. Mean of three seeds:

| | days | radio J | latest report |
|---|---|---|---|
| the radio dies with it | 339 | 19.8 | 20.9 s |
| the gateway goes on, with no buffer | 373 | 18.2 | 20.3 s |
| with its buffer | 395 | 16.3 | 14.8 s |

So the gateway by itself saves 1.6 J, and the buffer another 1.9 J and 5.5 s. **A restart still costs 0.6 J,** against 5.4 J for the whole run: the new base calls the roll, and fetches
the anchors of its chains. The mesh no longer needs either. A warm standby would avoid both.

Twenty more runs (`creek` under `auto` and `at-base`, `creek-gaps`, `hydrology`, `villages`) had about 210 faults at random: the base killed or the wire cut for 1 to 400 s, and the gateway
rebooted with or without its flash. The verifier was told of each as a crash or a sleep of node 0. Its only complaints were under "over the air", which is to be expected, as node 0's radio
was then not silent. So that promise is unchecked across a wire that fails: it needs the verifier to know a `backhaul` fault.

## The wire

- **SLIP, a count and a CRC, on both TLS and serial.** A length prefix cannot find its place again after rubbish. With the count, a session is all or nothing, so there is no second layer of retries:
  the buffer is sent again, and repeats are harmless already.
- **A pinned certificate and a token,** as with Basics Station. A challenge with a MAC on every frame would also have protected a serial cable, but is more for a small chip to get right.
  Whoever can reach that cable can reach the gateway's key.
- **Facts and orders travel in the mesh's own code,** so a change to it needs none here. It does mean that gateway and base must be upgraded together when that code changes: raise `VERSION`.
- **`State` is a mirror, not a call.** The base asks its gateway a dozen things, and may not wait for any. At first it went every 100 ms, which made 766 bytes a second on `creek`,
  or 2 GB a month. Sent when it changes, and every 5 s, it makes 64, with the same reports and energy. Only an emulated clock asks for the old rate. Neither figure counts pings or TLS.
  With the 900 nodes of `front` a gateway sends 188 bytes a second, and 5,869 in its busiest: half of what a serial line carries.

## Wrong guesses

- That stale arrivals should be taken in at the gateway's stamp. `Subscriptions.meant` forgets replaced bands by the base's clock, so an old time could have vouched with too narrow a band.
  They are taken at the base's time, and only decoded by the stamp.
- That word of health is stale after 5 s. A base that is busy for that long would have thrown away the answers to its own roll call. It is 30 s, which a packet may wait in any queue.
- That a repeat is any number up to the highest taken. One wild number would have silenced the gateway until it rebooted. Only what is stamped before the session's hello can be a repeat.
- That a gateway would soon find a restarted base on a serial port. Its hello had gone out before the port was open, and it waited 5 s for an answer. The base now says goodbye as it opens the port.

## For several gateways, and a standby

- `Hello` has the node, and the folder has a file for each gateway, but `Radio` is node 0 and `Loop` keeps one session. `on_arrival` needs the gateway as well as the neighbour, `send` must choose one, and `publish` and `flood` go to all.
- A standby needs the same `Heard` stream without the right to give orders. Add a flag to `Welcome`, let the gateway dial every base, and keep `_unsent` for each session.
  `Progress` counts only from the highest epoch.
- The epoch is the Unix time in ms at the base's start, or one more than the stored one. etcd's revisions are far smaller, so commit this same number under the leader's key, and do not use the revision.
