// The top of the page: the header, the banners and the five figures.

import { hasMoved } from "./api.js";
import { $, element, update } from "./page.js";
import { areNamed } from "./queues.js";
import { clockWithZone, count, duration, endedAt, median, superscript } from "./words.js";

const REASON_CHARACTERS_MAX = 400;

/** `choose` shows a batch's timeline. */
export function showSummary(seen, choose) {
  document.querySelector("main").className = "";
  showHeader(seen.status);
  showFailure(seen, choose);
  showProblems(seen.status);
  showFigures(seen);
}

/** When nothing could be read. The old figures are dimmed, and the header keeps the time at which they were true. */
export function showTrouble(error) {
  const main = document.querySelector("main");
  if (error.status === 401) {
    main.hidden = true;
    $("login").hidden = false;
    return pill($("health"), sessionStorage.token ? "Wrong token" : "Locked", "warn");
  }
  main.className = "stale";
  pill($("health"), error.status ? error.message : "No coordinator answers", "bad");
}

function showHeader({ name, queue, queues, admitting, keys, circuit }) {
  const queueName = areNamed(queues) ? [element("strong", "", queue), " · "] : [];
  $("circuit").replaceChildren(...queueName, circuit ? describeCircuit(circuit) : "unknown circuit");
  $("clock").textContent = `${clockWithZone(Date.now())} · ${hasMoved() ? "moved to" : "from"} ${name}`;
  if (!keys) pill($("keys"), "The leader cannot open the keys", "bad");
  else if (keys.kind === "test") pill($("keys"), "Insecure test keys: anyone can forge proofs", "warn");
  else if (keys.kind === "single_party") pill($("keys"), "Single-party keys: their maker could forge proofs", "");
  else pill($("keys"), `Ceremony keys: ${count(keys.contributions, "contribution")}`, "good");
  pill($("health"), admitting ? "Admitting batches" : "Refusing batches", admitting ? "good" : "bad");
}

function describeCircuit({ kind, curve, shape }) {
  const used = shape.active < shape.slices ? `${count(shape.active)} of ` : "";
  return `${kind} · ${curve} · ${used}${count(shape.slices, "slice")} of 2${superscript(shape.rows_log2)} rows`;
}

/** The latest failure, until it is dismissed. Of several in a row it gives the first's reason: the rest usually follow. */
function showFailure({ queue, outcomes }, choose) {
  const last = outcomes.findLastIndex(({ state }) => state === "failed");
  $("failure").hidden = last < 0 || `${outcomes[last].batch_id}` === sessionStorage[`dismissed in ${queue}`];
  if ($("failure").hidden) return;
  const first = outcomes.findLastIndex(({ state }, k) => k < last && state !== "failed") + 1;
  const { batch_id, reason } = outcomes[first];
  const others = last > first ? `, and so did the ${last > first + 1 ? `next ${last - first}` : "next"}` : "";
  const provenSince = outcomes.length - 1 - last;
  const since = provenSince ? `${count(provenSince, "proof")} since.` : "No proof since.";
  const shortened = reason.length > REASON_CHARACTERS_MAX ? `${reason.slice(0, REASON_CHARACTERS_MAX)}…` : reason;
  update($("failure-text"), [
    element("strong", "", `Batch ${batch_id} failed${endedAt(outcomes[first])}${others}. ${since}`),
    element("span", "", `Reason: ${shortened}`),
  ]);
  $("failure").className = `banner ${provenSince ? "warn" : "bad"}`;
  $("failure-show").onclick = () => choose(batch_id);
  $("failure-dismiss").onclick = () => {
    sessionStorage[`dismissed in ${queue}`] = outcomes[last].batch_id;
    $("failure").hidden = true;
  };
}

function showProblems({ problems, coordinators = [] }) {
  const down = coordinators.filter(({ up }) => !up).map(({ name }) => `${name}: not heard from; restart or replace`);
  update($("problems"), [...problems, ...down].map((problem) => element("li", "", problem)));
}

function showFigures({ status: { workers, backlog, deadline_ms }, outcomes }) {
  const proven = outcomes.filter(({ state, stats }) => state === "published" && stats);
  const waits = proven.map(({ stats }) => stats.from_seal_ms);
  const last = proven.at(-1);
  const isLate = (wait) => deadline_ms > 0 && wait > deadline_ms;
  const late = waits.filter(isLate).length;
  const worstNote = deadline_ms ? `${late || "none"} over the deadline of ${duration(deadline_ms)}` : "in the background, with no deadline";
  const lastNote = last ? `batch ${last.batch_id}${endedAt(last)}` : "no proof yet";
  figure("last", duration(waits.at(-1)), lastNote, isLate(waits.at(-1)) ? "bad" : "");
  figure("median", duration(median(waits)), `of the last ${count(waits.length, "proof")}`);
  figure("worst", duration(Math.max(...waits)), worstNote, late ? "bad" : "");
  const tone = workers.alive < workers.needed ? "bad" : workers.alive < workers.expected ? "warn" : "";
  figure("alive", count(workers.alive), `of ${count(workers.expected)}; ${count(workers.needed)} needed`, tone);
  figure("backlog", count(backlog), "saved, and not yet proven");
}

function figure(id, value, note, tone = "") {
  update($(id), [element("span", tone, value), element("small", "", note)]);
}

function pill(node, text, tone) {
  Object.assign(node, { className: `pill ${tone}`, hidden: false });
  update(node, [document.createTextNode(text)]);
}
