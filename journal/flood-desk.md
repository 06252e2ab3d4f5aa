# A console that opens on places

**Problem.** Tried as a duty operator would, the console could not say where it was flooding. A flood was 1,170 rows of node numbers, on a
map of dots. A window with matches turned amber as soon as one node was missing. On a phone the queries began 1,868 pixels down, and
the hand-written map had no pinch, no projection and no way to show a river.

**The map.** The default set-up has only Python, and nothing may be vendored or fetched at run time. So a library has to come in a wheel.
Times are for one frame, with 800 stations, in headless Chromium without a GPU, on a busy machine. The display's limit is 16.7 ms.

| option | pan | zoom | |
|---|---|---|---|
| the hand-written canvas | 17 ms | 19 ms | would need GeoJSON, tiles, a projection and gestures written by hand |
| Leaflet, with a marker for each station added | 24 ms | 49 ms | |
| **Leaflet for the ground and gestures, under our canvas of stations** | 17 ms | 18 ms | with rivers, catchments and labels |
| MapLibre | | | not tried: it needs WebGL, and font files for its labels |

Leaflet has no way to keep labels apart, so all labels are placed on the canvas, the worst alarms first. Tiles are read from an MBTiles
file by the base. An outside tile server would have needed a hole in the page's security policy, and the internet on a storm night.

**Charts.** uPlot, for its time axes in any zone and its cursor. Two wheels were found to carry it. `uplot-python` has a release from 2021 and brings
IPython, 20 packages in all. `youplot` has 1.6.31 and no dependencies, but is a young package by one author. So it is pinned and never
imported, and the page gives the hash of the authors' own release, which the browser enforces. The same goes for Leaflet, from `XStatic-Leaflet`.
If either wheel is abandoned, any other with the same file will do.

**Result.** From `make run` with 800 nodes on four busy cores, the three worst places were on the screen 1.3 s after the first report.
A jump of the time slider takes 0.2 s. The demo's summary by catchment, in place of its fortieth listing, costs 4 of 562 days with 400 nodes.

**What failed.**

- Every alarm in one list: 24 flash floods pushed the next rule off the screen. Each rule now shows its worst seven.
- Lesser alarms in a paler colour were brighter than the severe ones, on a dark map. They are now hollow.
- Naming every station when zoomed in hid the alarms. Stations are named once at most 50 are on the screen.
- On a phone, the warnings after two restarts of the base left no room for the alarm. The test of a night found it. They now scroll.
- A replay from the alarms' events alone ranked places by their values when raised. The values are now read again from the reports.

Rows have no button to acknowledge. Their order changes with each window, so a click could land on a neighbour.
