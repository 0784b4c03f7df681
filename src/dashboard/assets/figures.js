// Live previews and metric plots of a stage.

import {fetchResource} from "./api.js";
import {createElement, formatNumber} from "./dom.js";

const PLOT = {width: 380, height: 240, left: 76, right: 366, top: 14, bottom: 216};

// The latest image of each preview of the displayed page, by path.
const imageCache = {fragment: null, entries: new Map()};

async function fetchImage(path) {
  const response = await fetchResource(path);
  const width = Number(response.headers.get("X-Image-Width"));
  const levels = new Uint8Array(await response.arrayBuffer());
  const image = new ImageData(width, levels.length / width);
  image.data.fill(255);
  levels.forEach((level, index) => {
    image.data[4 * index] = image.data[4 * index + 1] = image.data[4 * index + 2] = level;
  });
  return image;
}

function createFigure(content, caption) {
  return createElement("figure", {}, content, createElement("figcaption", {}, caption));
}

export async function loadPreviewCanvas(jobId, stageIndex, {name, version}) {
  if (imageCache.fragment !== location.hash) Object.assign(imageCache, {fragment: location.hash, entries: new Map()});
  const {entries} = imageCache;
  const path = `jobs/${jobId}/stages/${stageIndex}/preview?name=${encodeURIComponent(name)}`;
  if (entries.get(path)?.version !== version) entries.set(path, {version, image: await fetchImage(path)});
  const {image} = entries.get(path);
  const canvas = createElement("canvas", {"width": image.width, "height": image.height, "data-version": version});
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}

export async function loadPreview(jobId, stageIndex, preview) {
  return createFigure(await loadPreviewCanvas(jobId, stageIndex, preview), preview.name);
}

/** Returns null if `history` has fewer than two finite values of the metric. */
export function createMetricPlot(history, name) {
  const samples = history.filter((sample) => Number.isFinite(sample.metrics[name]));
  if (samples.length < 2) return null;
  const values = samples.map((sample) => sample.metrics[name]);
  const [minimum, maximum] = [Math.min(...values), Math.max(...values)];
  const [firstRound, lastRound] = [samples[0].completed_count, samples.at(-1).completed_count];
  const scale = minimum > 0 ? Math.log : (value) => value;
  const points = samples.map((sample, index) => {
    const x = (sample.completed_count - firstRound) / (lastRound - firstRound);
    const y = (scale(values[index]) - scale(minimum)) / (scale(maximum) - scale(minimum) || 1);
    return `${PLOT.left + x * (PLOT.right - PLOT.left)},${PLOT.bottom - y * (PLOT.bottom - PLOT.top)}`;
  });
  const createLabel = (x, y, anchor, value) =>
    createElement("text", {x, y, "text-anchor": anchor}, formatNumber(value));
  const plot = createElement("svg", {viewBox: `0 0 ${PLOT.width} ${PLOT.height}`},
    createElement("polyline", {points: points.join(" ")}),
    createLabel(PLOT.left - 6, PLOT.top + 4, "end", maximum),
    createLabel(PLOT.left - 6, PLOT.bottom + 4, "end", minimum),
    createLabel(PLOT.left, PLOT.height - 7, "start", firstRound),
    createLabel(PLOT.right, PLOT.height - 7, "end", lastRound));
  return createFigure(plot, `${name} by round${minimum > 0 ? " (logarithmic)" : ""}`);
}
