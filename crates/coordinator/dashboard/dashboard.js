// The dashboard. It only reads the public API, and puts what it reads into the page as text, never as markup.

import { get, readFromAnyCoordinator } from "./api.js";
import { showBatches } from "./batches.js";
import { showControl } from "./control.js";
import { $, followPointer } from "./page.js";
import { showSlices } from "./slices.js";
import { showSummary, showTrouble } from "./summary.js";
import { showTimeline } from "./timeline.js";
import { showWorkers } from "./workers.js";

const BATCHES_MAX = 60;

/** All that the page shows. `chosen` is the batch that the user picked; without one, the timeline follows the last. */
const seen = { status: null, cluster: null, keys: null, outcomes: [], chosen: null };
/** The batch whose timeline was last asked for. */
let timelineId = null;

async function poll() {
  if (!document.hidden && $("login").hidden) await refresh().catch(showTrouble);
  // A snapshot costs the leader time in step with its workers, so a large cluster is asked less often.
  setTimeout(poll, 200 + (seen.cluster?.workers.length ?? 0));
}

async function refresh() {
  const isFirst = !seen.status;
  const before = seen.outcomes;
  Object.assign(seen, await readFromAnyCoordinator(read, seen.status?.coordinators ?? []));
  document.querySelector("main").hidden = false;
  showSummary(seen, choose);
  showSlices(seen);
  showControl(seen);
  showWorkers(seen);
  if (isFirst || seen.outcomes !== before) choose(seen.chosen);
}

async function read() {
  // A leader of an older release has no list of keys.
  const [status, cluster, keys] = await Promise.all([get("status"), get("cluster"), get("keys").catch(() => null)]);
  return { status, cluster, keys, outcomes: await recentOutcomes(status) };
}

/** The last few outcomes. They never change, so only new ones are read. */
async function recentOutcomes({ last_published: last, last_pruned = 0 }) {
  const known = seen.outcomes.at(-1)?.batch_id ?? 0;
  if (known === last) return seen.outcomes;
  // A ledger that was restored from a backup may have fewer outcomes than before.
  const kept = known < last ? seen.outcomes : [];
  const after = Math.max(kept.length ? known : 0, last_pruned, last - BATCHES_MAX);
  return [...kept, ...(await get(`outcomes?after=${after}&limit=${last - after}`))].slice(-BATCHES_MAX);
}

/** Shows the timeline of this batch, or with `null` that of the latest. */
async function choose(batchId) {
  seen.chosen = batchId;
  const outcome = seen.outcomes.find(({ batch_id }) => batch_id === batchId) ?? seen.outcomes.at(-1);
  showBatches(seen, outcome, choose);
  if (!outcome || outcome.batch_id === timelineId) return;
  timelineId = outcome.batch_id;
  // Only the leader that proved a batch has its timeline, and only for a while.
  const timeline = await get(`batches/${outcome.batch_id}/timeline`).catch(() => null);
  if (timelineId !== outcome.batch_id) return;
  if (!timeline) timelineId = null;
  showTimeline(outcome, timeline, seen.cluster.workers);
}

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
$("search").oninput = () => showWorkers(seen);
addEventListener("pointermove", followPointer);
poll();
