# Replays, when the nonce does not come from the clock

**The problem.** A frame's count starts from a random number at each boot, so it no longer says how old the frame is.
The first seal of this kind sent two bits of a 16 s epoch. Tests of the seal showed three gaps. A receiver that had
rebooted, or whose table had overflowed, accepted any frame of the last 30 to 46 s again. One frame from a sender's earlier
life reset its window, and opened the present life to replays. And a sender that rebooted to a count up to 65,536 below
its last, once in 16,000 boots, was acknowledged and then ignored until it had counted its way back.

| option | replays are possible for | cost |
|---|---|---|
| 16 s epochs, 30 bits of count | 30 to 46 s after a window is lost | |
| the same, refusing the epoch in which a window was lost | never | deaf for up to 16 s after each boot, while the radio acknowledges |
| **1 s epochs, 26 bits of count, refusing earlier epochs** | the rest of that second | a retry from before a boot is dropped, and the base asks again |
| windows in flash | never | a write for each frame, and a rollback undoes it |

**The choice.** The third. A count that falls while the epoch rises can only be a new life, which closes the other two
gaps. After a reboot with the clock set back, a nonce repeats only if second, addressee and a random 26-bit count all agree.

**What failed.** A fixed life of 20 s. At 2,400 bit/s a storm's frames wait longer than that for the radio, and over 1,000 were
acknowledged and then rejected, so that windows never completed. A frame's life now follows the radio's speed.
