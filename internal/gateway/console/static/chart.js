// Time-series charts.

import { createElement, createSVG } from "./dom.js";
import { formatTime } from "./format.js";

/**
 * @typedef {object} Series
 * @property {string} style CSS classes. A series with the class "area" is filled down to zero.
 * @property {(sample: Sample) => number | undefined} getValue Undefined leaves a gap.
 */

/**
 * Returns the smallest of 1, 2, 3, 4, 6, 8 or 10 times a power of ten that is at least value.
 * @type {(value: number) => number}
 */
export const roundUpAxis = (value) => {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((step) => step * magnitude >= value) ?? 10);
};

/**
 * @param {string} label
 * @param {Sample[]} samples
 * @param {Series[]} seriesList
 * @param {{width: number, height: number, minimumTop: number, formatValue: (value: number) => string}} options
 * @returns {Element}
 */
export function renderChart(label, samples, seriesList, { width, height, minimumTop, formatValue }) {
  const values = seriesList.flatMap((series) => samples.map(series.getValue)).filter((value) => value !== undefined);
  if (samples.length < 2 || values.length === 0) return createElement("p", { class: "empty" }, "No samples yet.");
  const [left, right, top, bottom] = [54, width - 4, 8, height - 20];
  const [startTime, endTime] = [samples[0].time_ms, samples[samples.length - 1].time_ms];
  const topValue = roundUpAxis(Math.max(minimumTop, ...values));
  /** @type {(time: number) => number} */
  const scaleTime = (time) => left + (right - left) * (time - startTime) / (endTime - startTime);
  /** @type {(value: number) => number} */
  const scaleValue = (value) => bottom - (bottom - top) * value / topValue;

  /** @type {(series: Series) => SVGElement} */
  const renderSeries = ({ style, getValue }) => {
    let [path, command] = ["", "M"];
    for (const sample of samples) {
      const value = getValue(sample);
      // "h0" draws a dot, so that a value between two gaps is visible.
      if (value !== undefined) path += `${command}${scaleTime(sample.time_ms).toFixed(1)} ${scaleValue(value).toFixed(1)}h0`;
      command = value === undefined ? "M" : "L";
    }
    return createSVG("path", { class: `series ${style}`, d: style.includes("area") ? `${path}V${bottom}H${left}Z` : path });
  };

  return createSVG("svg", { class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": label },
    [0, topValue / 2, topValue].map((value) => [
      createSVG("path", { class: "grid", d: `M${left} ${scaleValue(value)}H${right}` }),
      createSVG("text", { x: left - 8, y: scaleValue(value) + 4, "text-anchor": "end" }, formatValue(value)),
    ]),
    createSVG("text", { x: left, y: height - 3 }, formatTime(startTime)),
    createSVG("text", { x: right, y: height - 3, "text-anchor": "end" }, formatTime(endTime)),
    seriesList.map(renderSeries));
}
