// Who is using the fleet, and who is late: a row for each queue, and a chart of the workers that each has kept busy.

import { $, blank, element } from "./page.js";
import { count, duration } from "./words.js";

/** The style sheet has this many colours for queues. */
const COLOURS = 8;
const ROWS_MAX = 16;
const HISTORY_MS = 120_000;
/** A longer gap between two answers is left empty, since nobody knows what happened in it. */
const GAP_MS_MAX = 5000;
const MARGIN = { left: 34, top: 8, bottom: 20 };

/** What this page has seen: times, each with a map from a busy queue's name to its busy workers. */
let history = [];

/** A fleet that has only the queue `default` does not speak of queues. */
export const areNamed = (queues) => queues.some(({ name }) => name !== "default");

/** The class of a queue's colour, which is also its name in the style sheet. */
export const colourOf = (queues, name) => `q${queues.findIndex((queue) => queue.name === name) % COLOURS}`;

/** `pick` shows another queue on the rest of the page. */
export function showQueues({ cluster: { queues, workers }, queue: shown }, pick) {
  const now = Date.now();
  history = history.filter(({ at }) => at > now - HISTORY_MS);
  history.push({ at: now, busy: new Map(queues.filter((it) => it.workers_busy).map((it) => [it.name, it.workers_busy])) });
  $("queues").hidden = !areNamed(queues);
  if ($("queues").hidden) return;

  const coreSeconds = queues.reduce((sum, queue) => sum + queue.core_seconds, 0);
  const rows = pickRows(queues, shown);
  $("queue-search").hidden = queues.length <= ROWS_MAX;
  const some = rows.length < queues.length ? `${count(rows.length)} of ${count(queues.length)} are shown. ` : "";
  $("queue-note").textContent = `${some}Pick one to see its batches below.`;
  // A row's figures change all the time. The row and its button stay, so that a click or the focus is not lost.
  const table = $("queue-rows");
  const isSame = table.rows.length === rows.length && rows.every(({ name }, k) => table.rows[k].dataset.name === name);
  if (!isSame) table.replaceChildren(...rows.map(({ name }) => emptyRow(name, colourOf(queues, name), pick)));
  rows.forEach((queue, k) => fill(table.rows[k], figures(queue, coreSeconds), queue.name === shown));
  draw(queues, Math.max(1, workers.length), now);
}

/** Of many queues that match the search: the chosen one, the late, those that refuse, and those that have worked most. */
function pickRows(queues, shown) {
  if (queues.length <= ROWS_MAX) return queues;
  const found = queues.filter(({ name }) => name.includes($("queue-search").value.trim().toLowerCase()));
  const urgency = ({ name, late, admitting }) => 4 * (name === shown) + 2 * late + !admitting;
  const first = new Set(found.toSorted((a, b) => urgency(b) - urgency(a) || b.core_seconds - a.core_seconds).slice(0, ROWS_MAX));
  return found.filter((queue) => first.has(queue));
}

function emptyRow(name, colour, pick) {
  const row = element("tr", "", element("td", "", element("button", "", element("i", colour), name)));
  row.dataset.name = name;
  row.onclick = () => pick(name);
  return row;
}

function fill(row, figures, isShown) {
  row.classList.toggle("chosen", isShown);
  figures.forEach(([className, text], k) => {
    const cell = row.cells[k + 1] ?? row.insertCell();
    cell.className = className;
    if (cell.textContent !== text) cell.textContent = text;
  });
}

/** The class and the text of each cell after the name. */
function figures(queue, coreSeconds) {
  const { cadence_s, deadline_s, backlog, oldest_wait_ms, late, deadlines_missed, workers_reserved, workers_busy } = queue;
  return [
    stateOf(queue),
    ["", deadline_s ? `${duration(deadline_s * 1000)}, every ${duration(cadence_s * 1000)}` : "background"],
    [late ? "number bad" : "number", backlog ? duration(oldest_wait_ms) : "–"],
    ["number", count(backlog)],
    [deadlines_missed ? "number warn" : "number", count(deadlines_missed)],
    ["number", count(workers_busy)],
    ["number", workers_reserved?.toFixed(1) ?? "–"],
    ["number", coreSeconds ? `${Math.round((100 * queue.core_seconds) / coreSeconds)}%` : "–"],
  ];
}

function stateOf({ late, admitting, workers_busy, backlog, open }) {
  if (late) return ["bad", "late"];
  if (!admitting) return ["bad", "refusing"];
  if (open && !backlog) return ["good", "filling"];
  if (workers_busy) return ["good", "proving"];
  return ["dim", backlog ? "waiting" : "idle"];
}

/** Stacks the queues' busy workers. The top of the chart is the whole fleet. */
function draw(queues, fleet, now) {
  const { pen, ink, width, height } = blank($("fleet-use"));
  const x = (at) => Math.round(width - ((now - at) / HISTORY_MS) * (width - MARGIN.left));
  const y = (workers) => height - MARGIN.bottom - (workers / fleet) * (height - MARGIN.bottom - MARGIN.top);
  for (const workers of [0, fleet]) {
    ink("line");
    pen.fillRect(MARGIN.left, y(workers), width, 1);
    ink("dim");
    pen.fillText(count(workers), 0, y(workers) + 4);
  }
  pen.fillText(`${HISTORY_MS / 60_000} min ago`, MARGIN.left, height - 3);
  pen.fillText("now", width - pen.measureText("now").width, height - 3);

  const below = history.map(() => 0);
  const wereBusy = new Set(history.flatMap(({ busy }) => [...busy.keys()]));
  for (const { name } of queues.filter(({ name }) => wereBusy.has(name))) {
    ink(colourOf(queues, name));
    history.forEach(({ at, busy }, k) => {
      const [since, bottom] = [history[k - 1]?.at ?? at, below[k]];
      below[k] += busy.get(name) ?? 0;
      if (at - since < GAP_MS_MAX) pen.fillRect(x(since), y(below[k]), x(at) - x(since), y(bottom) - y(below[k]));
    });
  }
}
