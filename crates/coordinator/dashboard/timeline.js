// One proof against time: how many slices each round was still waiting for, and in words what went wrong.
//
// A round that is well balanced is a wedge. A long thin tail means that a few slices held up all the others.
// Between two rounds the leader is combining the replies. A batch that was sent while it filled has that time
// shaded, up to its seal.

import { $, blank, element, ticks } from "./page.js";
import { ROUNDS, byName, clock, count, duration, groupBy, isFault, list, median, wasStreamed } from "./words.js";

const MARGIN = { left: 52, right: 10, top: 22, bottom: 22 };
/** One slice of 4,096 would be too thin to see. */
const AREA_PX_MIN = 2;
const NAMES_MAX = 16;
const EVENTS_MAX = 5;
/** What can happen to workers, the gravest first. */
const WORKER_TROUBLES = { quarantined: "quarantined", gone: "lost", hung: "hung", silent: "silent" };

/** For a queue that has no outcome yet. */
export function clearTimeline() {
  $("timeline-title").textContent = "No batch yet.";
  $("events").replaceChildren();
  $("timeline").describe = null;
  window.onresize = null;
  blank($("timeline"));
}

/** `timeline` is null if the leader has none. `workers` says which host each worker is on. */
export function showTimeline({ batch_id, state, stats }, timeline, workers) {
  const notes = timeline?.events ?? [];
  const rounds = roundsOf(notes, timeline?.slices);
  const began = stats?.ended_unix_ms - timeline?.ended_ms;
  const when = began ? `, ${clock(began)} to ${clock(stats.ended_unix_ms)}` : "";
  $("timeline-title").textContent = timeline
    ? `Batch ${batch_id}${when}${state === "failed" ? ", failed" : ""}`
    : `The present leader has no timeline of batch ${batch_id}.`;

  const seal = sealEvents(notes, timeline, stats);
  const events = [...seal, ...workerEvents(notes, workers), ...recoveryEvents(notes, rounds), ...calmEvents(notes, rounds)];
  const shown = events.slice(0, EVENTS_MAX).sort((a, b) => a.at - b.at);
  const row = ({ at, text, tone = "" }) => element("li", tone, element("time", "", clock(began + at)), element("time", "", `+${duration(at)}`), element("p", "", text));
  $("events").replaceChildren(...shown.map(row));

  const redraw = () => draw(rounds, timeline, shown.filter(({ label }) => label), seal[0]?.at ?? 0);
  redraw();
  window.onresize = redraw;
}

/**
 * Each round as it was run, with its slices' last replies in order. After a wrong reply a round is run again.
 * If the batch failed, its last round may have slices that are still `unanswered`.
 */
function roundsOf(notes, slices) {
  const rounds = [];
  /** When a fault brought each slice a stand-in, until its next reply. */
  const faults = new Map();
  for (const { what, at_ms: at, round: name, slice, worker, cause } of notes) {
    if (what === "round_started") rounds.push({ name, start: at, replies: [], unanswered: 0 });
    if (what === "stand_in" && isFault(cause) && !faults.has(slice)) faults.set(slice, at);
    if (what === "slice_done") {
      rounds.findLast((round) => round.name === name)?.replies.push({ at, slice, worker, faultAt: faults.get(slice) });
      faults.delete(slice);
    }
  }
  const last = rounds.at(-1);
  const answered = rounds.filter(({ name }) => name === last.name).flatMap(({ replies }) => replies.map(({ slice }) => slice));
  if (last) last.unanswered = slices - new Set(answered).size;
  return rounds;
}

/** It is 0 if an earlier leader took the upload. */
const sealTime = (notes) => notes.find(({ what }) => what === "sealed")?.at_ms ?? 0;

// The chart

function draw(rounds, timeline, marks, sealAt) {
  const { pen, ink, width, height } = blank($("timeline"));
  $("timeline").describe = null;
  if (!timeline) return;
  const end = Math.max(1, timeline.ended_ms ?? timeline.events.at(-1)?.at_ms ?? 0);
  const floor = height - MARGIN.bottom;
  const pxPerMs = (width - MARGIN.left - MARGIN.right) / end;
  const x = (ms) => MARGIN.left + ms * pxPerMs;
  const y = (slices) => floor - (slices && Math.max(AREA_PX_MIN, (slices / timeline.slices) * (floor - MARGIN.top)));

  ink("rest");
  pen.globalAlpha = 0.35;
  pen.fillRect(x(0), MARGIN.top, sealAt * pxPerMs, floor - MARGIN.top);
  pen.globalAlpha = 1;
  for (const slices of new Set([0, timeline.slices >> 1, timeline.slices])) {
    ink("line");
    pen.fillRect(MARGIN.left, Math.round(y(slices)), x(end) - MARGIN.left, 1);
    ink("dim");
    pen.fillText(count(slices), 0, y(slices) + 4);
  }
  pen.textAlign = "center";
  for (const ms of ticks(end * 0.97, width / 110)) pen.fillText(duration(ms), x(ms), floor + 18);

  /** Each span is the time from which one slice counts, and the time of its reply. */
  const fillCount = (spans) => {
    const steps = spans.flatMap(([from, to]) => [[from, 1], [to, -1]]).sort((a, b) => a[0] - b[0] || b[1] - a[1]);
    let slices = 0;
    pen.beginPath();
    for (const [at, step] of steps) {
      pen.lineTo(x(at), y(slices));
      slices += step;
      pen.lineTo(x(at), y(slices));
    }
    pen.fill();
  };
  for (const { name, start, replies, unanswered } of rounds) {
    ink(`r${ROUNDS.indexOf(name)}`);
    fillCount([...replies.map(({ at }) => [start, at]), ...Array(unanswered).fill([start, end])]);
    ink("warn");
    fillCount(replies.filter(({ faultAt }) => faultAt).map(({ faultAt, at }) => [Math.max(start, faultAt), at]));
  }

  let labelsEnd = 0;
  pen.textAlign = "left";
  for (const { at, label, tone } of marks) {
    ink(tone ?? "dim");
    pen.fillRect(Math.round(x(at)), 2, 1.5, floor - 2);
    const left = Math.min(Math.max(x(at), labelsEnd) + 6, width - pen.measureText(label).width);
    if (left < labelsEnd) continue;
    pen.fillText(label, left, 12);
    labelsEnd = left + pen.measureText(label).width + 6;
  }
  $("timeline").describe = (px) => describe(rounds, sealAt, (px - MARGIN.left) / pxPerMs);
}

function describe(rounds, sealAt, at) {
  if (at >= 0 && at < sealAt) {
    const early = rounds[0]?.replies.filter((reply) => reply.at <= at) ?? [];
    return `At ${duration(at)} the batch was still filling, and ${count(early.length, "slice")} had done the first round.`;
  }
  const round = rounds.findLast(({ start }) => start <= at);
  if (!round) return "";
  const awaited = round.replies.filter((reply) => reply.at > at).reverse();
  if (round.unanswered) return `The ${round.name} round ended with no reply for ${count(round.unanswered, "slice")}.`;
  if (!awaited.length) return `At ${duration(at)} the leader was combining the ${round.name} round.`;
  const last = awaited.slice(0, 3).map(({ slice, worker, at }) => `slice ${slice} came from ${worker} at ${duration(at)}`);
  return [`At ${duration(at)} the ${round.name} round waited for ${count(awaited.length, "slice")}. The last:`, ...last].join("\n");
}

// The words. Each function gives its most telling events first.

/** The seal, if the batch was sent while it filled. */
function sealEvents(notes, timeline, stats) {
  const at = sealTime(notes);
  if (!wasStreamed(at, timeline?.ended_ms)) return [];
  const share = stats?.work ? `, with ${Math.round((100 * stats.work_before_seal) / stats.work)}% of its work done` : "";
  return [{ at, text: `The batch was sealed after filling for ${duration(at)}${share}.`, label: "sealed" }];
}

/** One line for each kind of trouble, which names the workers. */
function workerEvents(notes, workers) {
  const hostOf = new Map(workers.map(({ name, host }) => [name, host]));
  const isOneHost = new Set(hostOf.values()).size === 1;
  // A silence that ended is the least of troubles, and on a busy network the commonest.
  const lastWord = new Map(notes.filter(({ what }) => what === "silent" || what === "woke").map(({ worker, what }) => [worker, what]));
  const hasEnded = ({ what, worker }) => what === "silent" && lastWord.get(worker) === "woke";
  const named = new Set();
  const events = Object.entries(WORKER_TROUBLES).flatMap(([what, trouble]) => {
    const told = notes.filter((note) => note.what === what && !hasEnded(note) && !named.has(note.worker));
    if (!told.length) return [];
    const names = [...new Set(told.map(({ worker }) => worker))].sort(byName);
    names.forEach((name) => named.add(name));
    const hosts = [...new Set(names.map((name) => hostOf.get(name) ?? name))].sort(byName);
    // A worker is named after its host unless it is told otherwise.
    const where = isOneHost || hosts.every((host) => names.includes(host)) ? "" : ` on ${list(hosts, 4)}`;
    const text = `${count(names.length, "worker")} ${trouble}${where}: ${list(names, names.length > NAMES_MAX ? NAMES_MAX / 2 : NAMES_MAX)}.`;
    return [{ at: told[0].at_ms, text, tone: what === "silent" ? "warn" : "bad", label: `${count(names.length)} ${trouble}` }];
  });
  const brief = notes.filter((note) => hasEnded(note) && !named.has(note.worker));
  const names = [...new Set(brief.map(({ worker }) => worker))].sort(byName);
  const text = `${count(names.length, "worker")} fell silent and came back: ${list(names, 3)}.`;
  return names.length ? [...events, { at: brief[0].at_ms, text, tone: "warn" }] : events;
}

function recoveryEvents(notes, rounds) {
  const events = [];
  const disputes = notes.filter(({ what }) => what === "disputed");
  if (disputes.length) {
    const slices = [...new Set(disputes.map(({ slice }) => slice))];
    events.push({ at: disputes[0].at_ms, text: `A reply was wrong, so others redid slice ${list(slices, NAMES_MAX)}.`, tone: "bad" });
  }
  const standIns = notes.filter(({ cause }) => isFault(cause));
  if (standIns.length) {
    const slices = count(new Set(standIns.map(({ slice }) => slice)).size, "slice");
    const helpers = count(new Set(standIns.map(({ worker }) => worker)).size, "worker");
    const recovered = rounds.flatMap(({ replies }) => replies).findLast(({ faultAt }) => faultAt);
    const took = recovered && !rounds.at(-1).unanswered ? ` All had replied ${duration(recovered.at - standIns[0].at_ms)} later.` : "";
    events.push({ at: standIns[0].at_ms, text: `${helpers} stood in for ${slices} that met a fault.${took}`, tone: "warn" });
  }
  return events;
}

/** How much was moved to balance the load, and who held the rounds up the longest. */
function calmEvents(notes, rounds) {
  const sealAt = sealTime(notes);
  const stragglers = rounds.filter(({ replies, unanswered }) => replies.length && !unanswered).map(({ name, replies }) => {
    const { at, slice, worker } = replies.at(-1);
    // A worker serves its slices one after another, so only its last reply says how late it was.
    const ends = [...groupBy(replies, (reply) => reply.worker).values()].map((own) => own.at(-1).at);
    // No slice is late before the seal.
    const behind = at - Math.max(median(ends), sealAt);
    return { at, behind, text: `The ${name} round waited for slice ${slice} (${worker}), ${duration(behind)} after the median worker.` };
  });
  stragglers.sort((a, b) => b.behind - a.behind);
  const routine = notes.filter(({ cause }) => cause === "slow");
  const balancing = { at: routine[0]?.at_ms, text: `To balance the load, idle workers stood in for late ones ${count(routine.length, "time")}.` };
  return [...stragglers.slice(0, 1), ...(routine.length ? [balancing] : []), ...stragglers.slice(1)];
}
