# Decisions that have been replaced

Each says at its top what took its place.

| entry | on |
|---|---|
| [first-end-to-end.md](first-end-to-end.md) | the version that later ones are measured against |
| [redesign.md](redesign.md) | the second engine, and why it was at first held back |
| [placement.md](placement.md) | when a path, a region or a centroid beats the base |
| [waves.md](waves.md) | gathering a round into full frames |
| [trains.md](trains.md) | one acknowledgement for a packet |
| [rosters.md](rosters.md) | naming sources and routes in next to no bits |
| [repair.md](repair.md) | finding a way round damage in time |
| [calls.md](calls.md) | fetching readings with no route down |
| [bursts.md](bursts.md) | links that fail for a second at a time |
| [necks.md](necks.md) | when damage leaves one way through, and where repair then failed |
| [absences.md](absences.md) | why a long crash cannot be told from lost flash |
