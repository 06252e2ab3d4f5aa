// Which part of the ground is on the screen. Leaflet pans, zooms and pinches, and this tells the rest of the
// console where things then lie. With an origin the map is in degrees, and otherwise in plain metres.

import { state } from "../state.js";

export const STRIP_PX = 300; // a map that is less high is the strip above a panel, on a phone

const MARGIN = 0.07; // of the map's width and height
const METRES_PER_DEGREE = 111_195;
const LEAST_EXTENT_RANGES = 5; // of what is fitted, in radio ranges, so that one station has its neighbours round it

const isOnEarth = () => state.deployment.stations[0].latitude !== null;
const latLngOf = (place) => (isOnEarth() ? [place.latitude, place.longitude] : [place.y, place.x]);
const northOf = ([north, east], metres) => [north + metres / (isOnEarth() ? METRES_PER_DEGREE : 1), east];

export const view = {
  map: null,
  width: 0,
  height: 0,
  fitted: "all", // or the one place that the console has closed in on, or null once the operator has moved it

  start(element) {
    this.map = L.map(element, {
      ...(isOnEarth() ? { maxZoom: 20 } : { crs: L.CRS.Simple, minZoom: -14, maxZoom: 3 }),
      center: latLngOf(state.deployment.stations[0]),
      zoom: 0,
      zoomSnap: 0,
      zoomAnimation: false, // the stations are on a canvas of their own, which would not follow
      zoomControl: false,
      attributionControl: false,
      preferCanvas: true,
      trackResize: false,
    });
    this.map.on("dragstart zoomstart", () => (this.fitted = null));
  },

  resize(width, height) {
    Object.assign(this, { width, height });
    this.map.invalidateSize();
    if (this.fitted === "all") this.fitAll();
  },

  fitAll() {
    this.fit(state.deployment.stations);
    this.fitted = "all";
  },

  fit(places) {
    const bounds = L.latLngBounds(places.map(latLngOf));
    const centre = [bounds.getCenter().lat, bounds.getCenter().lng];
    const reachM = (LEAST_EXTENT_RANGES * state.deployment.range_m) / 2;
    bounds.extend(northOf(centre, reachM)).extend(northOf(centre, -reachM));
    this.map.fitBounds(bounds, { padding: [MARGIN * this.width, MARGIN * this.height], animate: false });
    this.fitted = null;
  },

  // Closes in on the place that has been opened, and draws back when none is. If the operator has moved the
  // map, or has opened the place by pointing at it, the map moves only as far as is needed to show it.
  follow(place, mayZoom) {
    if (!place) return this.fitted && this.fitAll();
    if (this.fitted && mayZoom) {
      this.fit([place]);
      this.fitted = place;
    } else if (this.fitted !== "all")
      this.map.panInside(latLngOf(place), { padding: [40, 40], animate: false });
  },

  pixelAt(latLng) {
    const { x, y } = this.map.latLngToContainerPoint(latLng);
    return [x, y];
  },

  pixelOf(place) {
    return this.pixelAt(latLngOf(place));
  },

  // Pixels to a metre.
  get scale() {
    const base = latLngOf(state.deployment.stations[0]);
    return (this.map.project(base).y - this.map.project(northOf(base, 1000)).y) / 1000;
  },

  // A round distance that is about a hundred pixels long, for the scale bar.
  get stepM() {
    const power = 10 ** Math.floor(Math.log10(60 / this.scale));
    return [1, 2, 5, 10].map((digit) => digit * power).find((metres) => metres * this.scale >= 45);
  },
};
