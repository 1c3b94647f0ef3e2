// The dashboard. It only reads the public API, and puts what it reads into the page as text, never as markup.

const ROUNDS = ["wires", "product", "quotient", "values", "opening"];
const WORKER_STATES = ["quarantined", "gone", "hung", "silent", "draining", "busy", "idle"]; // The most pressing first.
const CAUSES = { lost: "was lost", silent: "fell silent", slow: "was late", doubted: "was doubted" };
/** A stand-in for a worker that is merely late is routine balancing. Only the other causes are shown as trouble. */
const isFault = (cause) => Boolean(cause) && cause !== "slow";
const BATCHES_MAX = 60;
const ROSTER_MAX = 7;
const EVENTS_MAX = 5;
const REQUEST_MS_MAX = 5000;

const $ = (id) => document.getElementById(id);
/** All that the page shows. `chosen` is the batch that the user picked; without one, the timeline follows the last. */
const seen = { status: null, cluster: null, outcomes: [], chosen: null, timeline: null };

// Reading

async function poll() {
  if (!document.hidden && $("login").hidden) {
    try {
      await refresh();
    } catch (error) {
      showTrouble(error);
    }
  }
  // A snapshot costs the leader time in step with its workers, so a large cluster is asked less often.
  setTimeout(poll, 200 + (seen.cluster?.workers.length ?? 0) / 2);
}

async function refresh() {
  [seen.status, seen.cluster] = await Promise.all([get("status"), get("cluster")]);
  const known = seen.outcomes.at(-1)?.batch_id ?? 0;
  const fresh = seen.status.last_published > known;
  if (fresh) {
    const after = Math.max(known, seen.status.last_pruned, seen.status.last_published - BATCHES_MAX);
    seen.outcomes = [...seen.outcomes, ...(await get(`outcomes?after=${after}`))].slice(-BATCHES_MAX);
  }
  const first = document.querySelector("main").hidden;
  Object.assign(document.querySelector("main"), { hidden: false, className: "" });
  showStatus();
  showSlices();
  showWorkers();
  if (fresh || first) await choose(seen.chosen);
}

async function choose(batchId) {
  seen.chosen = batchId;
  const id = batchId ?? seen.outcomes.at(-1)?.batch_id;
  showBatches(id);
  // Only the leader that proved a batch has its timeline, and only for a while.
  const timeline = id && (await get(`batches/${id}/timeline`).catch(() => null));
  if (seen.chosen !== batchId) return;
  seen.timeline = id && { id, notes: timeline?.events ?? [] };
  showTimeline();
}

async function get(route) {
  const headers = { Authorization: `Bearer ${sessionStorage.token ?? ""}` };
  const response = await fetch(`v1/${route}`, { headers, signal: AbortSignal.timeout(REQUEST_MS_MAX) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
  return body;
}

// The header and the figures

function showTrouble(error) {
  const main = document.querySelector("main");
  if (error.status === 401) {
    [main.hidden, $("login").hidden] = [true, false];
    return pill($("health"), sessionStorage.token ? "Wrong token" : "Locked", "warn");
  }
  main.className = "stale";
  pill($("health"), error.status ? error.message : "This coordinator does not answer", "bad");
}

function showKeys({ kind, contributions }) {
  if (kind === "test") pill($("keys"), "Insecure test keys: anyone can forge proofs", "warn");
  else if (kind === "single_party") pill($("keys"), "Single-party keys: their maker could forge proofs", "");
  else pill($("keys"), `Ceremony keys: ${count(contributions, "contribution")}`, "good");
}

function showStatus() {
  const { leader, admitting, workers, backlog, problems, keys, circuit } = seen.status;
  const used = circuit.shape.active < circuit.shape.slices ? `${circuit.shape.active} of ` : "";
  const size = `${used}${count(circuit.shape.slices, "slice")} of 2${superscript(circuit.shape.rows_log2)} rows`;
  $("circuit").textContent = `${circuit.kind} · ${circuit.curve} · ${size}`;
  showKeys(keys);
  pill($("leader"), `Leader: ${leader}`, "");
  pill($("health"), admitting ? "Admitting batches" : "Refusing batches", admitting ? "good" : "bad");
  $("problems").replaceChildren(...problems.map((problem) => element("li", "", problem)));

  const proven = seen.outcomes.filter((outcome) => outcome.state === "published" && outcome.stats);
  const waits = proven.map((outcome) => outcome.stats.total_ms);
  const [last, worst, deadline] = [proven.at(-1), Math.max(...waits), seen.status.deadline_ms];
  const late = waits.filter((wait) => wait > deadline).length;
  figure("last", duration(waits.at(-1)), last ? `batch ${last.batch_id}` : "no proof yet", waits.at(-1) > deadline);
  figure("median", duration(median(waits)), `of the last ${count(waits.length, "proof")}`);
  figure("worst", duration(worst), `${late || "none"} over the deadline of ${duration(deadline)}`, late > 0);
  const expected = seen.cluster.summary.expected;
  const short = workers.alive < workers.needed;
  figure("alive", count(workers.alive), `of ${count(expected)}; ${count(workers.needed)} needed`, short);
  figure("backlog", count(backlog), "saved, and not yet proven");
}

function figure(id, value, note, bad = false) {
  $(id).className = bad ? "bad" : "";
  $(id).replaceChildren(value, element("small", "", note));
}

function pill(node, text, tone) {
  Object.assign(node, { textContent: text, className: `pill ${tone}`, hidden: false });
}

// Batches

function showBatches(chosen) {
  const deadline = seen.status.deadline_ms;
  const worst = Math.max(1, ...seen.outcomes.map((outcome) => outcome.stats?.total_ms ?? 0));
  // A deadline far above every wait would flatten the bars, so then it is only named.
  const inView = deadline < worst * 4;
  const top = Math.max(worst, inView ? deadline : 0) * 1.12;
  const line = (ms, text, kind) => styled(element("div", kind, element("span", "", text)), "bottom", ms / top);
  $("axis").replaceChildren(
    ...ticks(top, 4).map((ms) => line(ms, seen.outcomes.length ? duration(ms) : "", "")),
    line(inView ? deadline : top * 0.94, `deadline ${duration(deadline)}${inView ? "" : " ↑"}`, inView ? "deadline" : "deadline above"),
  );
  $("batches").replaceChildren(...seen.outcomes.map((outcome) => bar(outcome, top, outcome.batch_id === chosen)));
}

function bar({ batch_id, state, reason, stats }, top, chosen) {
  const button = element("button", chosen ? "chosen" : "");
  const part = (kind, ms) => styled(element("i", kind), "height", ms / top);
  if (state === "failed" || !stats) {
    button.append(part(state === "failed" ? "failed" : "rest", top / 20));
    button.ariaLabel = `Batch ${batch_id} ${state}\n${reason ?? ""}`;
  } else {
    const outside = Math.max(0, stats.total_ms - stats.rounds_ms.reduce((sum, ms) => sum + ms, 0));
    button.append(part("rest", outside), ...stats.rounds_ms.map((ms, round) => part(`r${round}`, ms)));
    const rounds = stats.rounds_ms.map((ms, round) => `${ROUNDS[round]} ${duration(ms)}`);
    button.ariaLabel = [`Batch ${batch_id}: ${duration(stats.total_ms)}`, ...rounds, count(stats.stand_ins, "stand-in")].join("\n");
  }
  button.onclick = () => choose(seen.chosen === batch_id ? null : batch_id);
  return button;
}

// Slices and workers

function showSlices() {
  const batch = seen.cluster.batches[0];
  const round = ROUNDS.indexOf(batch?.round);
  const owing = (slice) => slice.rounds_done <= round;
  const kind = (slice) => `r${slice.rounds_done}${isFault(slice.stand_in) ? " ringed" : ""}`;
  cells($("slices"), batch?.slices.map(kind) ?? Array(seen.status.circuit.shape.active).fill("idle"), 220, 64);
  const name = batch?.id ? `Batch ${batch.id}` : "A new batch";
  const awaited = batch?.slices.filter(owing).length;
  const stage = `round ${round + 1} ${awaited ? `waits for ${count(awaited)}` : "is complete"}`;
  $("proving").textContent = batch ? `${name} · ${duration(batch.elapsed_ms)} · ${stage}` : "No batch is being proven.";
}

function describeSlice(index) {
  const slice = seen.cluster.batches[0]?.slices[index];
  if (!slice) return `Slice ${index}`;
  const workers = slice.workers.map((worker) => seen.cluster.workers[worker].name).join(", ");
  const help = slice.stand_in ? `Its worker ${CAUSES[slice.stand_in]}` : "";
  return [`Slice ${index}: ${slice.rounds_done} of 5 rounds done`, workers, help].filter(Boolean).join("\n");
}

function showWorkers() {
  const { workers } = seen.cluster;
  cells($("workers"), workers.map((worker) => worker.state), 170, 26);
  const tally = WORKER_STATES.map((state) => [state, workers.filter((worker) => worker.state === state).length]);
  legend($("worker-legend"), tally.filter(([, n]) => n).map(([state, n]) => [state, `${count(n)} ${state}`]));

  // The table holds those that most need a look: the troubled, then the slow. Busy and idle rank alike.
  const rank = (worker) => Math.min(WORKER_STATES.indexOf(worker.state), WORKER_STATES.indexOf("busy"));
  const found = workers.filter((worker) => `${worker.name} ${worker.host}`.includes($("search").value));
  found.sort((a, b) => rank(a) - rank(b) || b.slowness - a.slowness);
  $("roster").replaceChildren(...found.slice(0, ROSTER_MAX).map(rosterRow));
}

function rosterRow({ name, host, state, slices, keys, keys_missing, slowness, usage }) {
  const tone = { quarantined: "bad", gone: "bad", hung: "bad", silent: "warn" }[state] ?? "";
  return element("tr", "",
    element("td", "", name),
    element("td", "", host),
    element("td", tone, state),
    element("td", "", slices.length || "spare"),
    element("td", keys_missing ? "warn" : "", keys_missing ? `${keys} of ${keys + keys_missing}` : keys),
    element("td", slowness > 1.5 ? "warn" : "", `${slowness.toFixed(2)}×`),
    element("td", "", usage.memory_peak_mib ? `${count(usage.memory_peak_mib)} MiB` : "–"),
  );
}

function describeWorker(index) {
  const { name, host, state, cores, kernels, slices } = seen.cluster.workers[index];
  const home = slices.length ? `starts on slices ${slices.join(", ")}` : "a spare";
  return `${name} on ${host}: ${state}\n${count(cores, "core")}, ${kernels}\n${home}`;
}

/** Fills `grid` with the largest squares that fit, and touches only those that changed. */
function cells(grid, kinds, height, sizeMax) {
  const width = grid.parentElement.clientWidth;
  let pitch = sizeMax;
  while (pitch > 3 && Math.floor(width / pitch) * Math.floor(height / pitch) < kinds.length) pitch--;
  const rows = Math.ceil(kinds.length / Math.floor(width / pitch));
  const gap = Math.max(1, Math.round(pitch / 7));
  const layout = { columns: Math.ceil(kinds.length / rows) || 1, size: `${pitch - gap}px`, gap: `${gap}px` };
  for (const [name, value] of Object.entries(layout)) grid.style.setProperty(`--${name}`, value);
  if (grid.childElementCount !== kinds.length) grid.replaceChildren(...kinds.map(() => element("i", "")));
  [...grid.children].forEach((cell, k) => cell.className === kinds[k] || (cell.className = kinds[k]));
}

// The timeline

const PLOT = { left: 52, bottom: 22 };

/** A line for each slice: coloured while a round waits for it, and dark while it waits for the others. */
function showTimeline() {
  const canvas = $("timeline");
  const { id, notes = [] } = seen.timeline || {};
  [canvas.width, canvas.height] = [canvas.clientWidth * devicePixelRatio, canvas.clientHeight * devicePixelRatio];
  const spans = roundSpans(notes);
  const caption = spans.length ? `Batch ${id}, a line for each slice. Dark is waiting; amber, recovery from a fault.` : `The leader has no timeline of batch ${id}.`;
  $("timeline-title").textContent = id ? caption : "No batch yet.";
  showEvents(notes, spans);
  if (!spans.length) return;

  const pen = canvas.getContext("2d");
  const palette = getComputedStyle(canvas);
  const ink = (name) => (pen.fillStyle = palette.getPropertyValue(`--${name}`));
  const [slices, end] = [seen.status.circuit.shape.active, notes.at(-1).at_ms];
  const [width, height] = [canvas.clientWidth - PLOT.left - 8, canvas.clientHeight - PLOT.bottom];
  const [x, row] = [(ms) => PLOT.left + (ms / end) * width, height / slices];
  const thickness = row > 4 ? row - Math.min(3, row / 4) : Math.max(1, row);
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `12px ${palette.fontFamily}`;
  for (const ms of ticks(end * 0.97, 7)) {
    ink("line"), pen.fillRect(x(ms), 0, 1, height + 4);
    ink("dim"), pen.fillText(duration(ms), x(ms) - pen.measureText(duration(ms)).width / 2, height + 18);
  }
  pen.fillText("slice 0", 0, 10), pen.fillText(slices > 1 ? slices - 1 : "", 0, height - 2);
  for (const { slice, round, from, to } of spans) {
    ink(`r${round}`), pen.fillRect(x(from), slice * row, Math.max(1, x(to) - x(from)), thickness);
  }
  // A few recoveries are drawn thick enough to be seen among a thousand lines, and many so thin as not to hide them.
  const standIns = spans.filter((span) => span.helped);
  const weight = standIns.length > 100 ? row / 2 : Math.min(4, Math.max(2, thickness / 3));
  ink("warn");
  for (const { slice, helped, to } of standIns) {
    const middle = slice * row + thickness / 2;
    pen.fillRect(x(helped), middle - weight / 2, x(to) - x(helped), weight);
    pen.beginPath(), pen.arc(x(helped), middle, weight + 1, 0, 2 * Math.PI), pen.fill();
  }
}

/** For each slice and round: when the round began, when a fault first brought a stand-in, and when the reply was whole. */
function roundSpans(notes) {
  const [started, helped, spans] = [{}, {}, []];
  for (const { what, at_ms, round, slice, worker, cause } of notes) {
    if (what === "round_started") started[round] = at_ms;
    if (what === "stand_in" && isFault(cause)) helped[slice] ??= at_ms;
    if (what === "slice_done") {
      const from = started[round] ?? at_ms;
      // A stand-in that came between two of the slice's rounds is shown in the second.
      spans.push({ slice, round: ROUNDS.indexOf(round), worker, from, to: at_ms, helped: helped[slice] && Math.max(from, helped[slice]) });
      delete helped[slice];
    }
  }
  return spans;
}

/** What went wrong in a proof, how much was moved to balance it, and then who held its rounds up the longest. */
function showEvents(notes, spans) {
  const told = {
    stand_in: (note) => `Slice ${note.slice}'s worker ${CAUSES[note.cause]}, so ${note.worker} stood in for ${note.tasks.join(", ")}.`,
    disputed: (note) => `A reply for slice ${note.slice} was wrong.`,
    gone: (note) => `${note.worker} is gone.`,
    silent: (note) => `${note.worker} stopped answering.`,
    hung: (note) => `${note.worker} has hung in a task.`,
    quarantined: (note) => `${note.worker} was quarantined: ${note.reason}.`,
  };
  const faults = notes.filter((note) => note.what in told && note.cause !== "slow");
  faults.sort((a, b) => (a.what === "silent") - (b.what === "silent")); // A short silence is the least of them.
  const troubles = faults.slice(0, EVENTS_MAX - 2).map((note) => [note.at_ms, told[note.what](note), "warn"]);
  const routine = notes.filter((note) => note.cause === "slow");
  if (routine.length) troubles.push([routine[0].at_ms, `To balance the load, idle workers stood in for late ones ${count(routine.length, "time")}.`, ""]);
  const stragglers = ROUNDS.flatMap((name, round) => {
    const done = spans.filter((span) => span.round === round);
    const last = done.at(-1);
    // A worker serves its slices one after another, so only its last reply says how late it was.
    const endByWorker = new Map(done.map((span) => [span.worker, span.to]));
    const behind = last?.to - median([...endByWorker.values()]);
    const text = `The ${name} round waited for slice ${last?.slice} (${last?.worker}), ${duration(behind)} after the median worker.`;
    return last ? [[last.to, text, "", behind]] : [];
  }).sort((a, b) => b[3] - a[3]);
  const events = [...troubles, ...stragglers].slice(0, EVENTS_MAX).sort((a, b) => a[0] - b[0]);
  $("events").replaceChildren(...events.map(([at, text, tone]) => element("li", tone, element("time", "", duration(at)), text)));
}

function describeTimeline(y) {
  const slice = Math.floor((y / ($("timeline").clientHeight - PLOT.bottom)) * seen.status.circuit.shape.active);
  const spans = roundSpans(seen.timeline?.notes ?? []).filter((span) => span.slice === slice);
  const lines = spans.map(({ round, from, to, worker }) => `${ROUNDS[round]} ${duration(to - from)}, ${worker}`);
  return lines.length ? [`Slice ${slice}`, ...lines].join("\n") : "";
}

// Small tools

function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

function styled(node, property, share) {
  node.style[property] = `${share * 100}%`;
  return node;
}

function legend(list, entries) {
  list.replaceChildren(...entries.map(([kind, text]) => element("li", "", element("i", kind), text)));
}

/** Round numbers from zero up to `top`, about `wanted` of them. */
function ticks(top, wanted) {
  const power = 10 ** Math.floor(Math.log10(top / wanted));
  const step = power * [1, 2, 5, 10].find((factor) => power * factor * wanted >= top * 0.8);
  return Array.from({ length: Math.floor(top / step) + 1 }, (_, k) => k * step);
}

function duration(ms) {
  if (!Number.isFinite(ms)) return "–";
  return ms === 0 ? "0" : ms < 1000 ? `${Math.round(ms)} ms` : `${Number((ms / 1000).toPrecision(3))} s`;
}

const count = (n, noun) => n.toLocaleString("en") + (noun ? ` ${noun}${n === 1 ? "" : "s"}` : "");
const median = (values) => values.toSorted((a, b) => a - b)[(values.length - 1) >> 1];
const superscript = (n) => [...`${n}`].map((digit) => "⁰¹²³⁴⁵⁶⁷⁸⁹"[digit]).join("");

function showTip({ target, clientX, clientY, offsetY }) {
  const describe = { slices: describeSlice, workers: describeWorker }[target.parentElement?.id];
  const text = describe?.([...target.parentElement.children].indexOf(target))
    ?? (target.id === "timeline" ? describeTimeline(offsetY) : target.closest("#batches button")?.ariaLabel);
  const tip = Object.assign($("tip"), { textContent: text, hidden: !text });
  tip.style.left = `${Math.min(clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
  tip.style.top = `${Math.min(clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
}

// The start

// A link may bring the token in its fragment, which no server or proxy sees. It is taken out of the address at once.
const linked = new URLSearchParams(location.hash.slice(1)).get("token");
if (linked) {
  sessionStorage.token = linked;
  history.replaceState(null, "", location.pathname);
}
$("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = event.target.token.value.trim();
  event.target.hidden = true;
};
$("search").oninput = showWorkers;
addEventListener("pointermove", showTip);
addEventListener("resize", () => seen.status && showTimeline());
const roundEntries = ROUNDS.map((name, round) => [`r${round}`, name]);
legend($("round-legend"), [["rest", "outside the rounds"], ...roundEntries, ["failed", "failed or cancelled"]]);
legend($("slice-legend"), [...roundEntries, ["r5", "done"], ["ringed", "met a fault"]]);
poll();
