// What lies under the stations: the user's tiles and GeoJSON. Lines are drawn as water and polygons as
// boundaries, unless a feature has its own `stroke`, `stroke-width`, `fill` or `fill-opacity`.

import { get, image } from "../api.js";
import { rounded } from "../format.js";
import { update } from "../state.js";
import { COLOURS, amountColour } from "./palette.js";
import { view } from "./view.js";

const RETRY_MS = 5_000;

export const areaProperties = new Set(); // the names by which a summary's rows can refer to polygons
export const ground = { attribution: "" };

const features = []; // { layer, properties, isArea, isTable, centre }
let shadedAs = null;

export async function loadGround() {
  const found = await get("/map").catch(() => null);
  if (!found) return setTimeout(loadGround, RETRY_MS);
  if (found.tiles) addTiles(found.tiles);
  for (const { geojson, is_table } of found.layers) addFeatures(geojson, is_table);
  for (const { layer, isArea } of features) if (!isArea) layer.bringToFront();
  shadedAs = null;
  update({ mapProblems: found.problems });
}

// An <img> cannot send a token, so each tile is fetched and drawn.
function addTiles({ min_zoom, max_zoom, attribution }) {
  const Tiles = L.GridLayer.extend({
    createTile({ z, x, y }, done) {
      const tile = document.createElement("canvas");
      const draw = (bitmap) => {
        Object.assign(tile, { width: bitmap.width, height: bitmap.height });
        tile.getContext("2d").drawImage(bitmap, 0, 0);
        done(null, tile);
      };
      image(`/map/tiles/${z}/${x}/${y}`).then(draw, done);
      return tile;
    },
  });
  // Further out than this, one screen would take hundreds of the coarsest tiles.
  new Tiles({ minZoom: min_zoom - 2, minNativeZoom: min_zoom, maxNativeZoom: max_zoom }).addTo(view.map);
  ground.attribution = attribution.replace(/<[^>]*>/g, "").replace("&copy;", "©");
}

function addFeatures(geojson, isTable) {
  const pointToLayer = (_, latLng) => L.circleMarker(latLng, { radius: 2, interactive: false });
  L.geoJSON(geojson, { interactive: false, pointToLayer })
    .addTo(view.map)
    .eachLayer((layer) => {
      const [properties, isArea] = [layer.feature.properties ?? {}, layer instanceof L.Polygon];
      const centre = layer.getLatLng?.() ?? (layer.isEmpty?.() === false ? layer.getCenter() : null);
      features.push({ layer, properties, isArea, isTable, centre });
      if (isArea) for (const name of Object.keys(properties)) areaProperties.add(name);
    });
}

const isShaded = (feature, areas) => feature.isArea && Boolean(areas) && areas.column in feature.properties;
const amountOf = (feature, areas) =>
  isShaded(feature, areas) ? areas.values.get(`${feature.properties[areas.column]}`) : undefined;

// Colours each polygon by its row of a summary. A table's polygons show only while they are coloured so.
export function shadeGround(areas) {
  const key = JSON.stringify(areas && [areas.column, [...areas.values]]);
  if (key === shadedAs) return;
  shadedAs = key;
  for (const feature of features) feature.layer.setStyle(styleOf(feature, areas));
}

function styleOf(feature, areas) {
  const { properties, isArea, isTable } = feature;
  const [amount, isHidden] = [amountOf(feature, areas), isTable && !isShaded(feature, areas)];
  const plain = {
    color: properties.stroke ?? (isArea ? COLOURS.boundary : COLOURS.water),
    weight: properties["stroke-width"] ?? (isArea ? 1 : 2),
    dashArray: null,
    opacity: isHidden ? 0 : 1,
    fillColor: properties.fill ?? COLOURS.land,
    fillOpacity: isHidden ? 0 : (properties["fill-opacity"] ?? 0.12),
  };
  if (!amount) return plain;
  const doubt = amount.provisional && { color: COLOURS.missing, weight: 2, dashArray: "5 5" };
  return { ...plain, fillColor: amountColour(amount.value, areas), fillOpacity: 0.8, ...doubt };
}

export function groundLabels(areas) {
  return features
    .filter((feature) => feature.centre && (!feature.isTable || isShaded(feature, areas)))
    .map((feature) => {
      const amount = amountOf(feature, areas);
      const name =
        feature.properties.name ?? (isShaded(feature, areas) ? feature.properties[areas.column] : null);
      const value = amount ? ` ${rounded(amount.value)}${amount.provisional ? "?" : ""}` : "";
      const style = amount ? "amount" : feature.isArea ? "area" : "water";
      return name !== null && { text: `${name}${value}`, at: view.pixelAt(feature.centre), style };
    })
    .filter(Boolean)
    .sort((a, b) => (a.style === "water") - (b.style === "water"));
}
