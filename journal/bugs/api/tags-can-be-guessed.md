# Nothing limited guesses at a 32-bit tag, and the tag did not cover `wants_ack`

**How it showed.** By reading, in the audit of `26dd028`. The shortest frame is on the air for 8.4 ms, so one radio could try 119 tags
a second: a forgery in 418 days on average, or one chance in three in a season. And anyone could flip the bit that asks for an
acknowledgement, which also chooses the buffer in which a packet is put together.

**Options.**

| | why not, or why |
|---|---|
| the bit in the nonce | it changes every ciphertext, so frames could no longer be compared with those of earlier commits |
| **the bit as associated data** | only the tags of acknowledged frames change. Frames that want none have empty data, as all had before, so the trace of an older run still opens with no code of its own |
| a longer tag | 4 more bytes on a 20-byte overhead, in every frame of the season |
| a limit for each sender, or each counter | both are in the clear, so a guesser picks fresh ones |
| **a limit for each receiver** | one register. 64 wrong tags at once, then one a second: 136 years for a forgery, or 0.4% in a season, at each receiver that is attacked |

**Cost.** A receiver cannot tell a genuine frame from a guess without looking, so every limit lets a guesser deafen it. At *r* guesses a second
it hears one genuine frame in *r*. That is cheaper than jamming, and like jamming it costs time and no right answer. A reboot refills the allowance.
A healthy mesh has no wrong tags, so its traffic is as it was.

**Tests.** `tests/wire/test_seal.py`. Two fuzzers flipped the bit after sealing, and would have lost half their inputs to the new check. They now seal with it.
