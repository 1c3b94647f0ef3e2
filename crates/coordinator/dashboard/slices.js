// A square for each slice of the batch being proven, in the colour of the round that it is on.

import { $, blank, legend } from "./page.js";
import { CAUSES, ROUNDS, count, duration, isFault, list } from "./words.js";

const PITCH_PX_MAX = 56;
/** A smaller square has no room for a mark inside it, so a fault fills it. */
const MARKED_PX_MIN = 10;

export function showSlices({ queue, status, cluster }) {
  // The sealed batches come first, so an open one is shown only if there is no other.
  const batch = cluster.batches.find((batch) => batch.queue === queue);
  const slices = batch?.slices ?? Array(status.circuit?.shape.active ?? 1).fill(null);
  // A slice that has recovered is no longer trouble, and on a bad day most of the grid would be amber.
  const isRecovering = (slice) => isFault(slice?.stand_in) && slice.rounds_done <= ROUNDS.indexOf(batch.round);
  const sliceAt = draw(slices, isRecovering);
  $("slices").describe = (x, y) => describe(sliceAt(x, y), slices, cluster.workers);

  const tally = (isMeant) => (batch ? slices.filter(isMeant).length : 0);
  const rounds = [...ROUNDS, "done"].map((name, round) => [`r${round}`, name, tally((slice) => slice.has_input && slice.rounds_done === round)]);
  const entries = [["idle", "still to come", tally((slice) => !slice.has_input)], ...rounds, ["silent", "awaited after a fault", tally(isRecovering)]].filter(([, , n]) => n);
  legend($("slice-legend"), batch ? entries.map(([kind, name, n]) => [kind, `${count(n)} ${name}`]) : [["idle", `${count(slices.length)} idle`]]);

  $("proving").textContent = batch ? progress(batch) : "No batch is being proven.";
}

function progress(batch) {
  if (batch.open) {
    const come = batch.slices.filter((slice) => slice.has_input).length;
    return `A batch is filling · ${duration(batch.elapsed_ms)} · ${count(come)} of ${count(batch.slices.length, "slice")} have come`;
  }
  const round = ROUNDS.indexOf(batch.round);
  const awaited = batch.slices.filter((slice) => slice.rounds_done <= round).length;
  const stage = `round ${round + 1} of 5 ${awaited ? `waits for ${count(awaited)}` : "is complete"}`;
  return `${batch.id ? `Batch ${batch.id}` : "A new batch"} · ${duration(batch.elapsed_ms)} · ${stage}`;
}

/** Draws the largest squares that fit. Returns a function from a point to the index of the slice there. */
function draw(slices, isRecovering) {
  const { pen, ink, width, height } = blank($("slices"));
  let pitch = PITCH_PX_MAX;
  while (pitch > 1 && Math.floor(width / pitch) * Math.floor(height / pitch) < slices.length) pitch--;
  const rowsMin = Math.ceil(slices.length / Math.floor(width / pitch));
  // A few more rows are worth it if the last is then full.
  const fullRows = Array.from({ length: Math.floor(height / pitch) + 1 }, (_, n) => n).find((n) => n >= rowsMin && slices.length % n === 0);
  const rows = fullRows ?? rowsMin;
  const columns = Math.ceil(slices.length / rows);
  const size = pitch - (pitch > 2 ? Math.max(1, Math.round(pitch / 7)) : 0);
  const left = Math.floor((width - columns * pitch + pitch - size) / 2);
  const top = Math.floor((height - rows * pitch) / 2);

  const fill = (colour, inset, isMeant) => {
    ink(colour);
    slices.forEach((slice, k) => {
      if (!isMeant(slice)) return;
      const box = [left + (k % columns) * pitch + inset, top + Math.floor(k / columns) * pitch + inset, size - 2 * inset, size - 2 * inset];
      if (size < MARKED_PX_MIN) return pen.fillRect(...box);
      pen.beginPath();
      pen.roundRect(...box, size / 5);
      pen.fill();
    });
  };
  fill("rest", 0, (slice) => !slice?.has_input);
  for (let round = 0; round <= ROUNDS.length; round++) fill(`r${round}`, 0, (slice) => slice?.has_input && slice.rounds_done === round);
  fill("warn", size < MARKED_PX_MIN ? 0 : size * 0.3, isRecovering);

  return (x, y) => {
    const column = Math.floor((x - left) / pitch);
    return column >= 0 && column < columns ? Math.floor((y - top) / pitch) * columns + column : -1;
  };
}

function describe(index, slices, workers) {
  const slice = slices[index];
  if (!slice) return slice === null ? `Slice ${index}` : "";
  if (!slice.has_input) return `Slice ${index}: its input is still to come`;
  const names = list(slice.workers.map((worker) => workers[worker].name), 4);
  const help = slice.stand_in && `Its worker ${CAUSES[slice.stand_in]}`;
  return [`Slice ${index}: ${slice.rounds_done} of 5 rounds done`, names, help].filter(Boolean).join("\n");
}
