// The dashboard. It only reads the public API, and puts what it reads into the page as text, never as markup.

import { get, inQueue, moveBack, readFromAnyCoordinator } from "./api.js";
import { showBatches } from "./batches.js";
import { showControl } from "./control.js";
import { $, followPointer } from "./page.js";
import { showQueues } from "./queues.js";
import { showSlices } from "./slices.js";
import { showSummary, showTrouble } from "./summary.js";
import { clearTimeline, showTimeline } from "./timeline.js";
import { showWorkers } from "./workers.js";

const BATCHES_MAX = 60;

/**
 * All that the page shows. `status`, `keys` and `outcomes` are those of `queue`. `chosen` is the batch that the user
 * picked; without one, the timeline follows the last.
 */
const seen = { queue: null, status: null, cluster: null, keys: null, outcomes: [], chosen: null };
/** The batch whose timeline was last asked for. */
let timelineId = null;
/** The coordinators that may be sent the token. */
let coordinators = [];

async function poll() {
  if (!document.hidden && $("login").hidden) await refresh().catch(showTrouble);
  // A snapshot costs the leader time in step with its workers and queues, so a large cluster is asked less often.
  setTimeout(poll, 200 + Math.max(seen.cluster?.workers.length ?? 0, seen.cluster?.queues.length ?? 0));
}

async function refresh() {
  const { queue, outcomes } = seen;
  Object.assign(seen, await readFromAnyCoordinator(read, coordinators));
  coordinators = seen.status.coordinators;
  document.querySelector("main").hidden = false;
  if (seen.queue !== queue) {
    seen.chosen = null;
    timelineId = null;
    clearTimeline();
  }
  showSummary(seen, choose);
  showQueues(seen, pickQueue);
  showSlices(seen);
  showControl(seen);
  showWorkers(seen);
  if (seen.outcomes !== outcomes) choose(seen.chosen);
}

async function read() {
  // It lists only the queues that the token is for.
  const cluster = await get("cluster");
  const queue = (cluster.queues.find(({ name }) => name === sessionStorage.queue) ?? cluster.queues[0])?.name;
  if (!queue) throw Object.assign(new Error("This token has no queue to show"), { status: 404 });
  const [status, keys] = await Promise.all([get(inQueue(queue, "status")), get(inQueue(queue, "keys"))]);
  const outcomes = await recentOutcomes(status, queue === seen.queue ? seen.outcomes : []);
  return { queue, status, cluster, keys, outcomes };
}

/** The next refresh shows this queue. */
function pickQueue(name) {
  sessionStorage.queue = name;
}

/** The last few outcomes. They never change, so only those after `earlier` are read. */
async function recentOutcomes({ queue, last_published: last, last_pruned }, earlier) {
  const known = earlier.at(-1)?.batch_id ?? 0;
  if (known === last) return earlier;
  // A ledger that was restored from a backup may have fewer outcomes than before.
  const kept = known < last ? earlier : [];
  const after = Math.max(kept.length ? known : 0, last_pruned, last - BATCHES_MAX);
  return [...kept, ...(await get(inQueue(queue, `outcomes?after=${after}&limit=${last - after}`)))].slice(-BATCHES_MAX);
}

/** Shows the timeline of this batch, or with `null` that of the latest. */
async function choose(batchId) {
  seen.chosen = batchId;
  const outcome = seen.outcomes.find(({ batch_id }) => batch_id === batchId) ?? seen.outcomes.at(-1);
  showBatches(seen, outcome, choose);
  if (!outcome || outcome.batch_id === timelineId) return;
  timelineId = outcome.batch_id;
  // Only the leader that proved a batch has its timeline, and only for a while.
  const { queue } = seen;
  const timeline = await get(inQueue(queue, `batches/${outcome.batch_id}/timeline`)).catch(() => null);
  if (timelineId !== outcome.batch_id || seen.queue !== queue) return;
  if (!timeline) timelineId = null;
  showTimeline(outcome, timeline, seen.cluster.workers);
}

// A link may bring the token in its fragment, which no server or proxy sees. It is taken out of the address at once.
const linked = new URLSearchParams(location.hash.slice(1));
if (linked.has("queue")) pickQueue(linked.get("queue"));
if (linked.has("token")) {
  sessionStorage.token = linked.get("token");
  history.replaceState(null, "", location.pathname);
}
$("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = event.target.token.value.trim();
  // The last token may have been replaced after a leak, and the coordinators that it learnt of may be a thief's.
  coordinators = [];
  moveBack();
  event.target.hidden = true;
};
$("queue-search").oninput = () => showQueues(seen, pickQueue);
$("search").oninput = () => showWorkers(seen);
addEventListener("pointermove", followPointer);
poll();
