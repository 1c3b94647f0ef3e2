// Numbers, times and lists, as text.

export const ROUNDS = ["wires", "product", "quotient", "values", "opening"];
/** Why a slice got a stand-in: "its worker…" */
export const CAUSES = { lost: "was lost", silent: "fell silent", slow: "was late", doubted: "was doubted" };
/** A stand-in for a worker that is merely late is routine balancing. Only the other causes are shown as trouble. */
export const isFault = (cause) => Boolean(cause) && cause !== "slow";

const NUMBER = new Intl.NumberFormat("en");
const TIME = { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" };
const CLOCK = new Intl.DateTimeFormat("en", TIME);
const CLOCK_WITH_DAY = new Intl.DateTimeFormat("en", { ...TIME, month: "short", day: "numeric" });
const CLOCK_WITH_ZONE = new Intl.DateTimeFormat("en", { ...TIME, timeZoneName: "short" });

export const count = (n, noun) => NUMBER.format(n) + (noun ? ` ${noun}${n === 1 ? "" : "s"}` : "");
export const median = (values) => values.toSorted((a, b) => a - b)[(values.length - 1) >> 1];
export const superscript = (n) => [...`${n}`].map((digit) => "⁰¹²³⁴⁵⁶⁷⁸⁹"[digit]).join("");
/** Puts worker-2 before worker-10. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;

export function duration(ms) {
  if (!Number.isFinite(ms)) return "–";
  if (ms === 0) return "0";
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 600_000) return `${Number((ms / 1000).toPrecision(3))} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

/** The time of day in the browser's zone, with the day unless that is today. Old outcomes have no time. */
export function clock(unixMs) {
  if (!unixMs) return "";
  const isToday = new Date(unixMs).toDateString() === new Date().toDateString();
  return (isToday ? CLOCK : CLOCK_WITH_DAY).format(unixMs);
}

export const clockWithZone = (unixMs) => CLOCK_WITH_ZONE.format(unixMs);

/** " at 14:03:22", if the outcome says when it came. */
export const endedAt = ({ stats }) => (stats?.ended_unix_ms ? ` at ${clock(stats.ended_unix_ms)}` : "");

/** "a, b, c and 9 more". */
export function list(names, shownMax) {
  const shown = names.slice(0, shownMax).join(", ");
  return names.length > shownMax ? `${shown} and ${count(names.length - shownMax)} more` : shown;
}

/** A map from each key to its items, in the order in which the keys first appear. */
export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}

/** Whether a batch was sent while it filled. A whole upload spends a far smaller part of its time before its seal. */
export const wasStreamed = (fillingMs, totalMs) => fillingMs > Math.max(1000, totalMs / 10);
