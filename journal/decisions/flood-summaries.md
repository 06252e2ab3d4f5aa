# A flood has a stored summary

**The problem.** Each match and each revision read its place's whole flood, to learn whether that had been paged at its worst. With 300 places, a window of a showery flood cost over 1 ms more than the one before. Two hours of revisions held the loop for 155 s in one piece.

What a judgement needs of a flood's distant parts is little: its first match, its worst, its last, and its pages. The hard case is a revision in the middle, which may part the flood in two. Each part then needs its own worst.

| option | |
|---|---|
| take the worst from the open alarm | An alarm can hold several floods, and revisions mostly come after a quick all-clear. Not built |
| a running summary in each window | needs no new table, but a parting outdates every later window's. Not built |
| summaries of blocks of windows, in a tree | exact for any span, but each change writes a path, for each place. Not built |
| a cache in memory | each restart and takeover would read every flood whole, in one turn. Not built |
| **one row for each flood: each match that was more severe than all before, the last, and the pages** | Built |

Those matches give the worst of any first part exactly, and there are at most four. They also give the worst of the rest, if what precedes it is still as bad as it was. If not, the rest is read, which costs only the windows since the revised one.

`floods_in` stays the one judge. A walk stops `raise_after` matches inside a summarised flood, and marks from the summary stand for the rest.

## What went wrong on the way

A test plays 150 drawn reports, revisions and examinations with summaries and without, and compares every event. Without them, the new code agreed with the last release in all of 60 seeds.

- **An all-clear read the whole flood too,** since windows that awaited their readings turn quiet when the alarm ends. The summary now lists the lulls that are long enough to matter. Listing one window of each was not enough: the part after the calm went unpaged. It lists the matches on both sides.
- **A page whose match was taken back** may cover a neighbouring flood later. Those that no other flood could claim are kept. If two floods could, all is read.
- **Dropping the short cut for a flood that only goes on** made a window cost twice as much, as did one read of the store for each place. Both were undone.

About one story in a hundred still differs, of 900. In each that was read, an unexamined window had been quiet under one alarm and awaited under the next. Reading all again then joins floods that had been judged apart, and the summary keeps them apart. None left a flood with no page.

## Figures

300 places, of which 200 match in each window. Processor time of the judging alone, from one run on a busy machine.

| | before | after |
|---|---|---|
| a window, 10 into the flood | 69 ms | 80 ms |
| 35 into it | 105 ms | |
| 100 into it | | 68 ms |
| a revision of an outage, after a flood of 40 and of 100 windows | 464 ms | 154 ms |
| clearing them all, likewise | 1.25 s | 0.13 s |

Each turn now gives 0.1 s to alarms' first reports and as much to their revisions, and leaves the others to the next. A first report does not wait in the second half of its deadline.
The first try limited each commit, but a turn has several, and five rules' first reports all went into one.

The longest turn with five such rules, in a story of three gauges, from one run each on a busy machine:

| | by the commit | by the turn |
|---|---|---|
| raising 1,500 alarms | 1.1 s | 0.4 s |
| a window of the flood | 0.9 s | 0.3 s |
| after an outage, of an hour and of 20 minutes | 3.6 s | 2.5 s |
| clearing them all | 2.6 s | 2.4 s |

**The aim of no turn over a second is missed in the last two.** One window is judged in one piece, and next to an outage each place walks up to 60 unknown windows, three times over. That does not grow with the flood or the outage. Taking a run of unknown windows as one mark is the next thing to try.
All-clears of different rules still share a step. A mesh of 900 nodes was not measured.

**The peak** needs no summary. It only rises, and each match is seen once. One that is learnt after the alarm's end is no event, so it has a small table of its own, and the history stays as receivers got it.
