// A bar for each recent batch: its wait from the seal, divided into its rounds.

import { $, element, legend, ticks } from "./page.js";
import { areNamed } from "./queues.js";
import { ROUNDS, clock, count, duration, endedAt } from "./words.js";

/** The room that a clock time takes under the bars, and the most that a bar and its gap take. */
const LABEL_PX = 110;
const BAR_PX_MAX = 39;

/** `shown` is the outcome whose timeline is shown, and `choose` picks another. */
export function showBatches({ queue, cluster, status, keys, outcomes, chosen }, shown, choose) {
  $("batches-queue").textContent = areNamed(cluster.queues) ? `of ${queue}` : "";
  const deadline = status.deadline_ms;
  const worst = Math.max(1, ...outcomes.map(({ stats }) => stats?.from_seal_ms ?? 0));
  // A deadline far above every wait would flatten the bars, so then it is only named.
  const isInView = deadline < worst * 4;
  const top = Math.max(worst, isInView ? deadline : 0) * 1.12;
  const line = (ms, text, kind) => sized(element("div", kind, element("span", "", text)), "bottom", ms / top);
  $("axis").replaceChildren(...ticks(top, 4).map((ms) => line(ms, outcomes.length ? duration(ms) : "", "")));
  // A background queue has no deadline.
  if (deadline) {
    const text = `deadline ${duration(deadline)}`;
    $("axis").append(isInView ? line(deadline, text, "deadline") : line(top * 0.96, `${text} ↑`, "deadline above"));
  }

  const barsPerLabel = Math.ceil(LABEL_PX / Math.min(BAR_PX_MAX, $("batches").clientWidth / outcomes.length));
  $("batches").replaceChildren(...outcomes.map((outcome, k) => {
    const button = bar(outcome, top);
    button.classList.toggle("chosen", outcome === shown);
    button.onclick = () => choose(chosen === outcome.batch_id ? null : outcome.batch_id);
    if ((outcomes.length - 1 - k) % barsPerLabel === 0) button.append(element("time", "", clock(outcome.stats?.ended_unix_ms)));
    if (k > 0 && haveOtherSets(outcomes[k - 1], outcome, keys.sets)) button.append(element("mark", "", "new keys"));
    return button;
  }));
  legend($("round-legend"), [["rest", "outside the rounds"], ...ROUNDS.map((name, round) => [`r${round}`, name]), ["failed", "failed"]]);
}

/** Each size of a set has a key of its own. A removed set's smaller keys are not listed, so its batches go by their ids. */
function haveOtherSets(before, after, sets) {
  const setsOf = ({ key, batch_id }) => {
    const listing = sets.filter((set) => set.key === key || set.smaller_keys?.includes(key));
    return listing.length ? listing : [sets.findLast((set) => set.role === "removed" && (set.first_batch_id ?? Infinity) <= batch_id)];
  };
  return Boolean(before.key && after.key) && before.key !== after.key && !setsOf(before).some((set) => setsOf(after).includes(set));
}

function bar(outcome, top) {
  const { batch_id, state, reason, stats } = outcome;
  const button = element("button", "");
  const part = (kind, ms) => sized(element("i", kind), "height", ms / top);
  if (state === "failed" || !stats) {
    button.append(part(state === "failed" ? "failed" : "rest", Math.max(top / 20, stats?.from_seal_ms ?? 0)));
    button.ariaLabel = `Batch ${batch_id} ${state}${endedAt(outcome)}\n${reason ?? ""}`;
  } else {
    const outside = Math.max(0, stats.from_seal_ms - stats.rounds_ms.reduce((sum, ms) => sum + ms, 0));
    button.append(part("rest", outside), ...stats.rounds_ms.map((ms, round) => part(`r${round}`, ms)));
    const rounds = stats.rounds_ms.map((ms, round) => `${ROUNDS[round]} ${duration(ms)}`);
    const title = `Batch ${batch_id}: ${duration(stats.from_seal_ms)} from its seal, proven${endedAt(outcome)}`;
    const whole = `${duration(stats.total_ms)} from the start of its upload`;
    button.ariaLabel = [title, whole, ...rounds, count(stats.stand_ins, "stand-in")].join("\n");
  }
  button.describe = () => button.ariaLabel;
  return button;
}

function sized(node, property, share) {
  node.style[property] = `${share * 100}%`;
  return node;
}
