// The fleet: a square for each worker, grouped by zone, by release and backend, and then by host, and a table of the
// few that most need a look.

import { $, element, legend, update } from "./page.js";
import { areNamed, colourOf } from "./queues.js";
import { byName, count, groupBy, list } from "./words.js";

/** The most pressing first. */
const STATES = ["quarantined", "gone", "hung", "silent", "draining", "busy", "idle"];
const TONES = { quarantined: "bad", gone: "bad", hung: "bad", silent: "warn" };
const ROWS_MAX = 12;
/** With more hosts than this, their names would not fit. The table and the tooltips have them. */
const NAMED_HOSTS_MAX = 96;
/** Up to this many workers get large squares. */
const FEW_WORKERS_MAX = 64;
const SLOWNESS_MARKED = 1.5;

/** The squares are built again only when the fleet changes. */
let built = { fleet: "", squares: [] };

export function showWorkers({ cluster: { workers, workers_unseen, queues } }) {
  const words = $("search").value.toLowerCase().split(" ").filter(Boolean);
  const isFound = (worker) => words.every((word) => `${identity(worker)} ${worker.state} ${worker.queue ?? ""}`.toLowerCase().includes(word));

  // A busy worker takes the colour of the queue that it serves.
  const queueOf = ({ state, queue }) => (state === "busy" && areNamed(queues) ? queue : null);
  const fleet = workers.map(identity).join("\n");
  if (fleet !== built.fleet) built = { fleet, squares: buildSquares(workers) };
  workers.forEach((worker, k) => {
    const square = built.squares[k];
    const colour = queueOf(worker) ? colourOf(queues, worker.queue) : worker.state;
    const className = `${colour}${isFound(worker) ? "" : " faded"}`;
    if (square.className !== className) square.className = className;
    square.describe = () => describe(worker);
  });
  const tally = groupBy(workers.filter((worker) => !queueOf(worker)), ({ state }) => state);
  const states = STATES.filter((state) => tally.has(state)).map((state) => [state, `${count(tally.get(state).length)} ${state}`]);
  const serving = groupBy(workers.filter(queueOf), queueOf);
  states.unshift(...[...serving].sort(([a], [b]) => byName(a, b)).map(([name, own]) => [colourOf(queues, name), `${count(own.length)} on ${name}`]));
  // A leader knows only the workers that have connected during its term.
  legend($("worker-legend"), workers_unseen > 0 ? [["gone", `${count(workers_unseen)} never seen by this leader`], ...states] : states);

  // The troubled come first, by name, and then the slow. Busy and idle rank alike.
  const rank = ({ state }) => Math.min(STATES.indexOf(state), STATES.indexOf("busy"));
  const found = workers.filter(isFound);
  found.sort((a, b) => rank(a) - rank(b) || (TONES[a.state] ? byName(a.name, b.name) : b.slowness - a.slowness));
  update($("roster"), found.slice(0, ROWS_MAX).map(row));
  $("roster-rest").textContent = found.length > ROWS_MAX ? `The troubled first, then the slowest. ${count(found.length - ROWS_MAX)} more are not listed.` : "";
}

const identity = ({ name, host, zone, release, kernels }) => `${name} ${host} ${zone} ${release} ${kernels}`;

/** Returns the squares in the order of `workers`. */
function buildSquares(workers) {
  const squares = new Map(workers.map((worker) => [worker, element("i", "")]));
  const sorted = workers.toSorted((a, b) => byName(a.host, b.host) || byName(a.name, b.name));
  const areHostsNamed = new Set(workers.map(({ host }) => host)).size <= NAMED_HOSTS_MAX;
  const hostTile = ([host, own]) => {
    const tile = element("div", "host", element("div", "", ...own.map((worker) => squares.get(worker))));
    if (areHostsNamed) tile.append(element("span", "", host));
    tile.onclick = () => {
      $("search").value = $("search").value === host ? "" : host;
      $("search").oninput();
    };
    return tile;
  };
  const group = ([title, own]) => {
    const hosts = groupBy(own, ({ host }) => host);
    const size = element("small", "", `${count(own.length, "worker")} on ${count(hosts.size, "host")}`);
    return element("div", "", element("h3", "", title, size), element("div", areHostsNamed ? "hosts named" : "hosts", ...[...hosts].map(hostTile)));
  };
  const hasZones = workers.some(({ zone }) => zone);
  const place = (zone) => (zone ? `Zone ${zone} · ` : hasZones ? "No zone · " : "");
  const groups = groupBy(sorted, ({ zone, release, kernels }) => `${place(zone)}Release ${release || "unknown"} · ${kernels}`);
  $("workers").classList.toggle("few", workers.length <= FEW_WORKERS_MAX);
  $("workers").replaceChildren(...[...groups].sort(([a], [b]) => byName(a, b)).map(group));
  return [...squares.values()];
}

function row({ name, host, state, release, kernels, slices, keys, keys_missing, slowness, usage }) {
  const isGone = state === "gone";
  return element("tr", "",
    element("td", "", name),
    element("td", "", host),
    element("td", TONES[state] ?? "", state),
    element("td", "", `${release} · ${kernels}`),
    element("td", "number", isGone ? "–" : slices.length || "spare"),
    element("td", `number ${keys_missing && !isGone ? "warn" : ""}`, isGone ? "–" : keys_missing ? `${keys} of ${keys + keys_missing}` : keys),
    element("td", `number ${slowness > SLOWNESS_MARKED && !isGone ? "warn" : ""}`, isGone ? "–" : `${slowness.toFixed(2)}×`),
    element("td", "number", usage.memory_peak_mib && !isGone ? `${count(usage.memory_peak_mib)} MiB` : "–"),
  );
}

function describe({ name, host, zone, state, queue, cores, release, kernels, slices }) {
  const home = slices.length ? `starts on slices ${list(slices, 12)}` : "starts on no slice";
  return `${name} on ${host}${zone ? ` in ${zone}` : ""}: ${state}${queue ? `, for ${queue}` : ""}\nrelease ${release}, ${kernels}, ${count(cores, "core")}\n${home}`;
}
